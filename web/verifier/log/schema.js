// The messages of proto/quorumglass/v1 that an audit reads. A field is its number, its
// name in JSON and its type, with [] before a repeated one's. Fields rise by number.
// A hex is bytes that JSON has in hexadecimal.

export const enums = {
  Stage: ["UNSPECIFIED", "DRAWING", "KEYGEN", "VOTING", "DECRYPTING", "PUBLISHING", "COMPLETE", "FAILED"],
  Kind: ["UNSPECIFIED", "SCALE", "NUMBER", "BUDGET", "QUADRATIC", "RANKING", "BORDA"],
  Failure: [
    "UNSPECIFIED", "RANDOMNESS_TIMEOUT", "NOT_ENOUGH_OPERATORS", "KEYGEN_TIMEOUT", "TOO_FEW_BALLOTS",
    "DECRYPTION_TIMEOUT", "CANCELLED", "LEDGER_UNAVAILABLE", "COMMITTEE_UNREACHABLE",
  ],
};

const messages = {
  Job: `1 id uint64, 2 revision uint64, 3 stage Stage, 4 deadlineMs int64, 5 requested Requested, 6 drawn Drawn, 7 keyed Keyed,
    8 closed Closed, 9 final Final, 10 payment Payment, 11 leaves []uint64, 12 dealings []Dealing, 13 shares []Share,
    14 turnout Turnout, 15 batchesSigned []uint32, 16 anchors []Anchor, 17 sealed Sealed, 18 roll Roll, 19 holds []Hold,
    20 replaced uint32, 25 lost []uint32, 30 signed []Signed`,
  Anchor: "1 member uint32, 2 hash bytes",
  JobSpec: `1 title string, 2 questions []Question, 3 committee uint32, 4 threshold uint32, 5 registrar hex, 6 maxVoters uint32,
    7 maxWeight uint64, 8 minBallots uint32, 9 closesMs int64, 10 keygenWindowMs int64, 11 decryptWindowMs int64, 12 fee uint64,
    13 rollSize uint32, 14 minWeight uint64, 15 opensMs int64, 16 groups []string, 17 groupMinimum uint32, 18 gateways []Gateway,
    19 description string, 20 organiser string, 21 contact string, 22 shuffle bool, 23 unlisted bool, 50 maxCharge uint64`,
  Question: `1 text string, 2 options []string, 3 min uint32, 4 max uint32, 5 kind Kind, 6 description string, 7 labels []string,
    8 optional bool, 9 variance bool, 10 ties bool`,
  Gateway: "1 key hex, 2 url string, 3 address string",
  Roll: "1 size uint32, 2 revoked uint32",
  Registry: "1 entries []RegistryEntry",
  RegistryEntry: "1 operator hex, 2 stake uint64, 3 away bool",

  Event: `1 job uint64, 2 requested Requested, 3 drawn Drawn, 4 keyed Keyed, 5 batch Batch, 6 closed Closed, 7 final Final,
    8 payment Payment, 11 sealed Sealed, 12 revoked Revoked, 14 leftInLine LeftInLine, 30 signed []Signed`,
  Requested: "1 timeMs int64, 2 requester hex, 3 spec JobSpec, 4 digest bytes, 5 registryHash bytes, 6 gateways []Gateway",
  Drawn: "1 timeMs int64, 2 beacon Beacon, 3 committee []Member, 4 jobDigest bytes",
  Beacon: "1 signature bytes",
  Member: "1 operator hex, 3 key EpochKey",
  EpochKey: "1 epoch uint64, 2 digest bytes, 3 hash bytes",
  Keyed: "1 timeMs int64, 2 keyDigest bytes, 3 dealings []Dealing",
  Dealing: "1 member uint32, 2 hash bytes, 3 timeMs int64, 4 slicesHash bytes",
  Batch: "1 timeMs int64, 2 number uint32, 3 certificate Certificate, 4 skipped []uint32, 5 totalWeight uint64",
  Certificate: "1 entries []Entry, 2 sumDigest bytes, 3 signatures []MemberSignature, 4 piecesRoot bytes",
  Entry: "1 serial uint32, 2 weight uint64, 3 ballotDigest hex, 4 ciphertextDigest bytes, 5 group uint32",
  MemberSignature: "1 member uint32, 2 signature bytes",
  Revoked: "1 timeMs int64, 2 serials []uint32, 3 numbersUsed uint32",
  Sealed: "1 timeMs int64, 2 holds []Hold, 3 cutShort bool, 4 serialsHash bytes",
  Hold: "1 release Release, 2 lapses []Lapse, 3 report Release",
  Release: "1 turnedAway uint32, 2 servingSinceMs int64, 3 signature bytes, 50 unreached uint32, 51 leftInLine uint32",
  Lapse: "1 replica uint32, 2 fromMs int64, 3 untilMs int64, 4 signature bytes",
  LeftInLine: "1 timeMs int64, 2 gateway uint32, 3 ballots uint32",
  Turnout: "1 ballots uint32, 2 weight uint64, 3 batches uint32, 4 groups []uint32, 5 groupWeights []uint64, 9 afterClose uint32",
  Closed: "1 timeMs int64, 2 turnout Turnout, 3 totalDigest bytes, 4 totalC0 bytes, 5 withheld []uint32",
  Share: "1 member uint32, 2 value bytes, 3 proofHash bytes, 4 timeMs int64, 5 anchorHash bytes",
  Final: `1 timeMs int64, 2 failure Failure, 3 absent []uint32, 4 counts []uint64, 5 shares []Share, 6 publisher hex,
    7 turnout Turnout, 14 batchesSigned []uint32, 15 roll Roll`,
  Payment: "1 payouts []Payout, 2 refund uint64",
  Payout: "1 account hex, 2 amount uint64",

  Signed: "1 nonce bytes, 2 expiresMs int64, 3 signature bytes, 4 signer hex, 5 action bytes",
  Write: `1 network hex, 2 nonce bytes, 3 expiresMs int64, 5 register Register, 6 rotate Rotate, 8 request JobSpec, 9 cancel Cancel,
    10 deal Deal, 11 giveShare GiveShare, 12 publish Publish, 15 revoke Revoke, 17 countLine CountLine`,
  Register: "2 stake uint64, 3 key EpochKey",
  Rotate: "1 key EpochKey",
  Cancel: "1 job uint64",
  Deal: "1 job uint64, 2 hash bytes",
  GiveShare: "1 job uint64, 2 value bytes, 3 proofHash bytes, 4 anchorHash bytes",
  Publish: "1 job uint64, 2 counts []uint64",
  Revoke: "1 job uint64, 2 serials []uint32, 3 replaces bool",
  CountLine: "1 job uint64, 2 ballots uint32",

  LogProof: "1 checkpoint string, 2 leaves []Leaf",
  Leaf: "1 index uint64, 2 data bytes, 3 path []bytes",
  Receipt: "1 job uint64, 2 serial uint32, 3 ballotDigest hex, 4 proof LogProof",
  GetJobResponse: "1 job Job, 2 proof LogProof, 4 total bytes, 9 notes LogProof",
  GetCheckpointResponse: "1 checkpoint string, 2 consistency []bytes, 3 sinceRoot bytes, 4 wasReset bool",
  GetBlobsResponse: "1 blobs []bytes",
  GetSlicesResponse: "1 slices []bytes",
  GetGenesisResponse: "1 genesis string",
};

function field(line) {
  const [number, name, type] = line.trim().split(" ");
  return { number: Number(number), name, type: type.replace("[]", ""), repeated: type.startsWith("[]") };
}

export const schema = Object.fromEntries(Object.entries(messages).map(([name, fields]) => [name, fields.split(",").map(field)]));
