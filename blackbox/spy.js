// Tells the checker of each ballot that is sent, and of each ticket. It runs before the page or the module, and changes nothing.
{
  const fetch = globalThis.fetch;
  globalThis.fetch = async (address, options) => {
    const url = String(address);
    if (!/\/(cast|stub)($|\?)/.test(url) || !options?.body) return fetch(address, options);
    const at = Date.now();
    const answer = fetch(address, options);
    tell({ Kind: url.includes("/stub") ? "stub" : "sent", URL: url, At: at, Ballot: btoa(Array.from(options.body, (byte) => String.fromCharCode(byte)).join("")) });
    const response = await answer;
    if (response.headers.has("Quorumglass-Ticket")) tell({ Kind: "ticket", URL: url, At: Date.now() });
    return response;
  };
}
