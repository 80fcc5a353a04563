// Usage: node main.js pay|receive JOBS_FILE TOKEN_FILE GATEWAY_URL...
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { Gateways, type Schemas } from "./gateways.js";

/** One customer payment, which the sender gives to its gateway as an order or as the pacs.008 message. */
interface Job {
  offsetMs: number;
  uetr: string;
  order: Schemas["Order"];
  message: string;
  isSentAsMessage: boolean;
}

interface SenderReport {
  results: { answer: Schemas["Payment"] | string; startedAtMs: number }[];
  failoverCount: number;
}

interface ReceiverReport {
  credits: Schemas["Credit"][];
  matches: Schemas["Match"][];
}

async function payJobs(gateways: Gateways, jobs: Job[]): Promise<SenderReport> {
  const results = await Promise.all(
    jobs.map(async (job) => {
      await sleep(job.offsetMs);
      const startedAtMs = Date.now();
      const answer = await (job.isSentAsMessage ? gateways.sendMessage(job.message) : gateways.sendPayment(job.uetr, job.order));
      return { answer, startedAtMs };
    }),
  );
  return { results, failoverCount: gateways.failoverCount };
}

async function receiveJobs(gateways: Gateways, jobs: Job[]): Promise<ReceiverReport> {
  const report: ReceiverReport = { credits: [], matches: [] };
  for await (const credit of gateways.readCredits("0-0", 50)) {
    report.credits.push(credit);
  }
  for (const job of jobs) {
    report.matches.push(...(await gateways.matchMessage(job.message)));
  }
  return report;
}

const [command, jobsPath, tokenPath, ...urls] = process.argv.slice(2);
if ((command !== "pay" && command !== "receive") || jobsPath === undefined || tokenPath === undefined) {
  throw new Error("invalid arguments, expected pay|receive JOBS_FILE TOKEN_FILE GATEWAY_URL...");
}
const gateways = new Gateways(urls, readFileSync(tokenPath, "utf8").trim());
const jobs = JSON.parse(readFileSync(jobsPath, "utf8")) as Job[];
console.log(JSON.stringify(await (command === "pay" ? payJobs : receiveJobs)(gateways, jobs)));
