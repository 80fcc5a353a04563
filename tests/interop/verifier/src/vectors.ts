// Usage: node build/vectors.js < CASES
// Reads one JSON object on each line, with a record or an encoded state, and prints for each
// the record's result or the state's root.
import { createInterface } from "node:readline";
import { fromHexString, toHexString } from "@chainsafe/ssz";
import { FinalizedRecord, Genesis, Handoffs, State } from "./types.js";
import { Rejection, Verifier } from "./verifier.js";

interface RecordInput {
  genesis: string;
  genesis_root: string;
  handoffs: string;
  record: string;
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

function getResult(input: RecordInput | StateInput): string {
  try {
    return "record" in input ? verifyRecord(input) : toHexString(State.hashTreeRoot(State.deserialize(fromHexString(input.bytes))));
  } catch (error) {
    return error instanceof Rejection ? error.code : "malformed";
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(getResult(JSON.parse(line) as RecordInput | StateInput));
}
