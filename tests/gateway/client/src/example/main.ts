// Usage: node main.js PATH_OF_PUDDLEWICK
import { once } from "node:events";

import { Bank, type Customer } from "./bank.js";
import { formatAmount } from "./messages.js";
import { Network } from "./network.js";

const [alderBic, birchBic] = ["ALDRDEFF", "BRCHDEFF"];
const ada: Customer = { name: "Ada", iban: "DE02120300000000202051", bic: alderBic, balance: 10_000n, isClosed: false };
const ben: Customer = { name: "Ben", iban: "DE89370400440532013000", bic: birchBic, balance: 0n, isClosed: false };
const cy: Customer = { name: "Cy", iban: "DE75512108001245126199", bic: birchBic, balance: 0n, isClosed: true };

async function runPayments(alder: Bank, birch: Bank): Promise<void> {
  const runStep = async <Result>(title: string, send: () => Promise<Result>): Promise<Result> => {
    console.log(title);
    const result = await send();
    await Promise.all([alder.waitForAcceptedItems(), birch.waitForAcceptedItems()]);
    return result;
  };
  const uetr = await runStep("1. Ada at Alder pays Ben at Birch.", () => alder.sendPayment(ada, ben, 12_50n));
  await runStep("2. Ada pays Cy, whose account is closed.", () => alder.sendPayment(ada, cy, 20_00n));
  await runStep("3. Ben has part of the payment returned.", () => birch.sendReturn(uetr, 10_00n));

  console.log("Customers:", [ada, ben, cy].map((customer) => `${customer.name} ${formatAmount(customer.balance)}`).join(", "));
  for (const [index, bank] of [alder, birch].entries()) {
    const account = await bank.gateways.getAccount(String(index));
    console.log(`Proved balance of ${bank.name}: ${formatAmount(BigInt(account.balance))}`);
  }
}

async function runBanks(network: Network, signal: AbortSignal): Promise<void> {
  console.log("Starting a devnet and two gateways.");
  await network.startDevnet([alderBic, birchBic], signal);
  const [alderGateways, birchGateways] = await Promise.all([network.startGateway(0), network.startGateway(1)]);
  const [alder, birch] = [new Bank("Alder", alderGateways, [ada]), new Bank("Birch", birchGateways, [ben, cy])];
  await Promise.race([runPayments(alder, birch), alder.serveRequests(signal), birch.serveRequests(signal)]);
}

const [network, stop] = [new Network(process.argv[2] ?? "puddlewick"), new AbortController()];
const interruption = Promise.race([once(process, "SIGINT"), once(process, "SIGTERM")]).then(() => Promise.reject(new Error("interrupted")));
try {
  await Promise.race([runBanks(network, stop.signal), interruption]);
} catch (error) {
  console.error(error);
  process.exitCode = 1;
}
stop.abort();
await network.stopProcesses();
process.exit(); // An interrupted request would be repeated without end.
