// Usage: node build/main.js GENESIS_FILE GENESIS_ROOT NODE_URL
// Verifies a node's latest finality proof and finalized state, checks that tampered copies are
// rejected, and prints the result as JSON.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { BitArray, fromHexString, toHexString } from "@chainsafe/ssz";
import { BlockHeader, FinalizedRecord, Genesis, Handoffs, State } from "./types.js";
import { getProofKind, getSlot, type RecordValue, type StateValue, Verifier, verifyState } from "./verifier.js";

const MAX_ATTEMPTS = 20;

const [genesisPath, genesisRoot, nodeUrl] = process.argv.slice(2);
assert(genesisPath && genesisRoot && nodeUrl, "expected the arguments GENESIS_FILE GENESIS_ROOT NODE_URL");
const baseUrl = `${nodeUrl}/puddlewick/v1/`;

async function downloadBytes(path: string): Promise<Uint8Array> {
  const response = await fetch(baseUrl + path);
  assert.equal(response.status, 200, `GET ${path}: status=${response.status}, expected 200`);
  return new Uint8Array(await response.arrayBuffer());
}

/** Downloads a record and its source's state, again if finality advanced between the requests. */
async function downloadFinalized(): Promise<{ recordBytes: Uint8Array; stateBytes: Uint8Array }> {
  for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    const recordBytes = await downloadBytes("finality_proofs/latest");
    const stateBytes = await downloadBytes("states/finalized");
    if (Buffer.from(recordBytes).equals(await downloadBytes("finality_proofs/latest"))) return { recordBytes, stateBytes };
  }
  throw new Error(`the finalized record changed during each of ${MAX_ATTEMPTS} downloads`);
}

function invertBit(bytes: Uint8Array, index: number, mask: number): void {
  bytes[index] = (bytes[index] ?? 0) ^ mask;
}

function getLast<Element>(list: Element[]): Element {
  const last = list.at(-1);
  assert(last !== undefined, "the list is empty");
  return last;
}

const genesis = Genesis.deserialize(await readFile(genesisPath));
const { recordBytes, stateBytes } = await downloadFinalized();
const handoffs = Handoffs.deserialize(await downloadBytes("handoffs")).records;
const record = FinalizedRecord.deserialize(recordBytes);
const state = State.deserialize(stateBytes);
assert(Buffer.from(State.serialize(state)).equals(stateBytes), "the state's encoding is not canonical");
assert(Buffer.from(FinalizedRecord.serialize(record)).equals(recordBytes), "the record's encoding is not canonical");

function createVerifier(chainRoot: Uint8Array): Verifier {
  const created = new Verifier(genesis, chainRoot);
  for (const handoff of handoffs) created.addHandoff(handoff);
  return created;
}

const verifier = createVerifier(fromHexString(genesisRoot));
verifier.verifyRecord(record);
verifyState(state, record);

const recordEdits: [code: string, edit: (copy: RecordValue) => unknown][] = [
  ["unknown_set", (copy) => (copy.setNumber += 1000n)],
  ["invalid_delta", (copy) => copy.delta.removed.push(30000n)],
  ["wrong_sets_root", (copy) => { invertBit(copy.proof.data.setsRoot, 0, 1); }],
  ["wrong_source_header", (copy) => { invertBit(copy.sourceHeader.stateRoot, 0, 1); }],
  ["wrong_certificate_bits", ({ proof: { commit } }) => (commit.bits = BitArray.fromBitLen(commit.bits.bitLen + 1))],
  ["no_quorum", ({ proof: { commit } }) => (commit.bits = BitArray.fromSingleBit(commit.bits.bitLen, 0))],
  ["bad_certificate_signature", (copy) => (copy.proof.data.slot += 1n)],
  // The other kind of proof, for the same block slot.
  ["bad_certificate_signature", (copy) => (copy.proof.data.slot ^= 2n ** 40n)],
  // The sign bit gives another valid point.
  ["bad_certificate_signature", (copy) => { invertBit(copy.proof.commit.signature, 0, 0x20); }],
  [
    "bad_certificate_signature",
    (copy) => {
      invertBit(copy.sourceHeader.stateRoot, 0, 1);
      copy.proof.data.source.root = BlockHeader.hashTreeRoot(copy.sourceHeader);
    },
  ],
];
for (const [code, edit] of recordEdits) {
  // The library's clone shares byte vectors with the original.
  const copy = FinalizedRecord.deserialize(recordBytes.slice());
  edit(copy);
  assert.throws(() => verifier.verifyRecord(copy), { code });
}

const stateEdits: ((copy: StateValue) => unknown)[] = [
  (copy) => (getLast(copy.accounts).balance += 1n),
  (copy) => (getLast(copy.validators).stake += 1n),
  (copy) => (copy.core.totalSupply += 1n),
  (copy) => copy.accounts.pop(),
];
if (state.references) stateEdits.push((copy) => { invertBit(getLast(copy.references ?? []), 0, 1); });
for (const edit of stateEdits) {
  const copy = State.deserialize(stateBytes.slice());
  edit(copy);
  assert.throws(() => { verifyState(copy, record); }, { code: "wrong_state_root" });
}
assert.throws(() => createVerifier(new Uint8Array(32)).verifyRecord(record), { code: "bad_certificate_signature" });

console.log(
  JSON.stringify({
    block_root: toHexString(record.proof.data.source.root),
    state_root: toHexString(State.hashTreeRoot(state)),
    proof_kind: getProofKind(record),
    state_shape: State.getShapeName(state),
    slot: Number(getSlot(record.sourceHeader.slot)),
    handoff_count: handoffs.length,
    transfer_count: Number(state.accounts.reduce((sum, account) => sum + account.nonce, 0n)),
    rejected_count: recordEdits.length + stateEdits.length + 1,
  }),
);
