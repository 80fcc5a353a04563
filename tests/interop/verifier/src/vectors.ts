// Usage: node build/vectors.js < CASES
// Reads one JSON object on each line, with a record, a receipt or an encoded state, and prints for each
// the record's result, the receipt's BLOCK_SLOT:ID:RESULT or the state's root.
import { createInterface } from "node:readline";
import { fromHexString, toHexString } from "@chainsafe/ssz";
import { verifyReceipt } from "./receipt.js";
import { FinalizedRecord, Genesis, Handoffs, Receipt, State } from "./types.js";
import { Rejection, Verifier } from "./verifier.js";

interface RecordInput {
  genesis: string;
  genesis_root: string;
  handoffs: string;
  record: string;
}

interface ReceiptInput {
  genesis: string;
  genesis_root: string;
  receipt: string;
}

interface StateInput {
  bytes: string;
}

function verifyRecord(input: RecordInput): string {
  const verifier = new Verifier(Genesis.deserialize(fromHexString(input.genesis)), fromHexString(input.genesis_root));
  const record = FinalizedRecord.deserialize(fromHexString(input.record));
  for (const handoff of Handoffs.deserialize(fromHexString(input.handoffs)).records) verifier.addHandoff(handoff);
  verifier.verifyRecord(record);
  return "ok";
}

function describeReceipt(input: ReceiptInput): string {
  const genesis = Genesis.deserialize(fromHexString(input.genesis));
  const { blockSlot, id, result } = verifyReceipt(genesis, fromHexString(input.genesis_root), Receipt.deserialize(fromHexString(input.receipt)));
  return `${blockSlot}:${id}:${result}`;
}

function getResult(input: RecordInput | ReceiptInput | StateInput): string {
  try {
    if ("receipt" in input) return describeReceipt(input);
    return "record" in input ? verifyRecord(input) : toHexString(State.hashTreeRoot(State.deserialize(fromHexString(input.bytes))));
  } catch (error) {
    return error instanceof Rejection ? error.code : "malformed";
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(getResult(JSON.parse(line) as RecordInput | ReceiptInput | StateInput));
}
