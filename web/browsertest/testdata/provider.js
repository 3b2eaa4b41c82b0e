// A real OpenID provider, at the first argument, for the site at the second. Whoever signs in says who they are.

import { createServer } from "node:http";
import Provider from "oidc-provider";

const [issuer, site] = process.argv.slice(2);
const accounts = new Map();
const provider = new Provider(issuer, {
  clients: [{ client_id: "site", client_secret: "its secret", redirect_uris: [`${site}/callback`] }],
  claims: { email: ["email", "email_verified"] },
  pkce: { required: () => true },
  findAccount: (_, accountId) => ({ accountId, claims: () => accounts.get(accountId) }),
  // Its own pages fetch fonts from the Internet.
  features: { devInteractions: { enabled: false } },
  renderError: (context, out) => (context.body = out),
});
const serveProvider = provider.callback();

async function signIn(request, response) {
  const { sub, email, verified } = Object.fromEntries(new URL(request.url, issuer).searchParams);
  if (!sub) {
    const fields = ["sub", "email", "verified"].map((name) => `<input id=${name} name=${name}>`);
    return response.setHeader("Content-Type", "text/html").end(`<form>${fields.join("")}<button id=in>Sign in</button></form>`);
  }
  accounts.set(sub, { sub, email, email_verified: verified === "true" });
  const grant = new provider.Grant({ accountId: sub, clientId: "site" });
  grant.addOIDCScope("openid email");
  await provider.interactionFinished(request, response, { login: { accountId: sub }, consent: { grantId: await grant.save() } });
}

const { hostname, port } = new URL(issuer);
createServer((request, response) => (request.url.startsWith("/interaction/") ? signIn : serveProvider)(request, response)).listen(port, hostname);
