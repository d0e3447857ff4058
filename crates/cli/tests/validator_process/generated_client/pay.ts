// One bank pays and holds. The other follows its feed, accepts the hold, and prints its credits.
import createClient from "openapi-fetch";
import type { components, paths } from "./adapter.js";

declare const process: { argv: string[] };
const [payer, payee] = process.argv.slice(2).map((baseUrl) => createClient<paths>({ baseUrl }));

function answer<T>({ data, error }: { data?: T; error?: unknown }): T {
  if (data === undefined) throw new Error(JSON.stringify(error));
  return data;
}

async function pay(key: string, body: components["schemas"]["PaymentOrder"]) {
  return answer(await payer.PUT("/v1/payments/{key}", { params: { path: { key } }, body }));
}

const invoice = { from: 0, to: 1, amount: "1.25", currency: "EUR", reference: "Invoice 18" };
for (const repeat of [false, true]) {
  const paid = await pay("invoice/18", invoice);
  if (paid.status !== "settled" || paid.repeat !== repeat) throw new Error(JSON.stringify(paid));
}
await pay("order 19", { ...invoice, amount: "3", reference: "Order 19", hold_seconds: 600 });

let after: string | undefined;
for (let credits = 0; credits < 3; ) {
  const page = answer(await payee.GET("/v1/feed", { params: { query: { after, wait: 60 } } }));
  if (page.entries.length === 0) throw new Error("no entry has come");
  for (const { kind, operation, hold, amount, reference } of page.entries) {
    if (kind === "credit") {
      console.log(amount, reference);
      credits += 1;
    } else if (kind === "notice" && operation === "hold" && hold) {
      answer(await payee.PUT("/v1/holds/{hold}/accept", { params: { path: { hold } }, body: {} }));
    }
  }
  after = page.cursor;
}
