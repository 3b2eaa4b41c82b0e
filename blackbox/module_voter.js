// Votes once with the JavaScript module, as docs/api.md says. devices.go puts the orders and spy.js before this.

globalThis.tell = (sighting) => console.log(JSON.stringify(sighting));
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, Math.max(0, ms)));

async function vote() {
  const { connect, readPass } = await import(orders.module);
  const network = await connect({ gateways: orders.gateways, genesis: orders.genesis });
  const poll = await network.open(readPass(orders.pass).poll, { signal: AbortSignal.timeout(60_000) });
  const sealed = (await poll.makeBallot(orders.pass, orders.answers)).seal();
  await sleep(orders.at - Date.now());
  const options = { signal: AbortSignal.timeout(90_000), onTickets: (tickets) => (options.tickets = tickets) };
  for (;;) {
    try {
      return await network.cast(sealed, options);
    } catch (error) {
      if (error.reason !== "Unavailable" || options.signal.aborted) throw error;
      await sleep(200);
    }
  }
}

await vote().then(
  (receipt) => tell({ Kind: "end", Receipt: receipt.file }),
  (error) => tell({ Kind: "end", Reason: error.name === "TimeoutError" ? "Unavailable" : (error.reason ?? `unnamed ${error}`) }),
);
