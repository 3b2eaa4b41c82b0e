// The server that is told when a poll ends.

import { h } from "../common/dom.js";
import { card } from "../explorer/parts.js";
import { get, saveOver } from "./api.js";
import { editing, form, live } from "./controls.js";

export async function callbackCard() {
  const callback = await get("callback");
  const save = async () => {
    await saveOver(callback.versions, "callback", callback.url.trim());
    return "The callback is saved.";
  };
  return card("Callback", null,
    form("save-callback", "Save", save,
      editing(callback, "callback").text("url", "Tell this address when a poll ends", "The console calls it, while it runs, until your server takes the call. If empty: nobody is called.", { placeholder: "https://example.org/polls/ended" })),
    live(async () => {
      const { secret } = await get("callback");
      return secret && [h("p.small", "Your server checks the call with this secret, and any library for Standard Webhooks."), h("pre", { id: "callback-secret" }, secret)];
    }),
  );
}
