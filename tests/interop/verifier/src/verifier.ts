// Verifies finalized records and states by spec/finality-proofs.md.
import { createHash } from "node:crypto";
import { toHexString, type ValueOf } from "@chainsafe/ssz";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { BlockHeader, type FinalizedRecord, type Genesis, type SetEntry, Sets, State, Vote } from "./types.js";

export type RecordValue = ValueOf<typeof FinalizedRecord>;
export type StateValue = ReturnType<typeof State.deserialize>;
type ValidatorSet = ValueOf<typeof SetEntry>[];

const CIPHERSUITE = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const MAX_GROUP_STAKE = 2n ** 50n;
const MAX_SLOT = 2n ** 40n;
const SEGMENT_BASE = 2n ** 39n;
const POSITIONS_PER_SLOT = 128n;

/** A failed check, with the specification's rejection code. */
export class Rejection extends Error {
  constructor(
    readonly code: string,
    detail: string,
  ) {
    super(`${code}: ${detail}`);
  }
}

export function check(condition: boolean, code: string, detail: string): asserts condition {
  if (!condition) throw new Rejection(code, detail);
}

export function checkRoot(actual: Uint8Array, expected: Uint8Array, code: string): void {
  check(Buffer.from(actual).equals(expected), code, `root=${toHexString(actual)}, expected ${toHexString(expected)}`);
}

export function hashParts(first: Uint8Array | string, second: Uint8Array): Uint8Array {
  return createHash("sha256").update(first).update(second).digest();
}

function sumStake(entries: { stake: bigint }[]): bigint {
  return entries.reduce((sum, entry) => sum + entry.stake, 0n);
}

function isAscending(ids: bigint[]): boolean {
  return ids.every((id, index) => id > (ids[index - 1] ?? -1n));
}

/** Returns the pending set that a delta describes (PROOF-2). */
function applyDelta(active: ValidatorSet, { removed, added }: RecordValue["delta"]): ValidatorSet {
  if (removed.length + added.length === 0) return [];
  const pending = [...active.filter((entry) => !removed.includes(entry.groupId)), ...added];
  const isValid =
    isAscending(removed) &&
    pending.length > 0 &&
    pending.length === active.length - removed.length + added.length &&
    isAscending([...active, ...added].map((entry) => entry.groupId)) &&
    added.every((entry) => entry.stake >= 1n && entry.stake <= MAX_GROUP_STAKE);
  check(isValid, "invalid_delta", `removed=[${removed.join()}] and ${added.length} added entries do not fit the active set`);
  return pending;
}

/** Reports whether signature is valid under the sum of keys (CRYPTO-BLS-1). */
function isValidAggregate(keys: Uint8Array[], message: Uint8Array, signature: Uint8Array): boolean {
  const scheme = bls12_381.longSignatures;
  try {
    const sum = scheme.aggregatePublicKeys(keys);
    // Under keys that cancel, the signature at infinity would verify for every message.
    return !sum.is0() && scheme.verify(signature, scheme.hash(message, CIPHERSUITE), sum);
  } catch {
    return false; // A key or the signature is not a point of the subgroup.
  }
}

/** Knows the genesis set and the set of each handoff that it has verified. */
export class Verifier {
  private readonly activeSets: ValidatorSet[];

  constructor(
    genesis: ReturnType<typeof Genesis.deserialize>,
    private readonly genesisRoot: Uint8Array,
  ) {
    const validators = [...genesis.validators];
    const genesisSet = genesis.groups.map(({ member, publicKey, validatorCount }, index) => ({
      groupId: BigInt(index),
      member,
      publicKey,
      stake: sumStake(validators.splice(0, Number(validatorCount))),
    }));
    this.activeSets = [genesisSet];
  }

  /** Learns the next set from a record that finalizes the change to it (PROOF-HANDOFF-1). */
  addHandoff(record: RecordValue): void {
    const expectedNumber = this.activeSets.length - 1;
    check(record.setNumber === BigInt(expectedNumber), "not_a_handoff", `set_number=${record.setNumber}, expected ${expectedNumber}`);
    check(record.delta.removed.length + record.delta.added.length > 0, "not_a_handoff", "the delta is empty");
    checkRoot(record.sourceHeader.setsRoot, record.proof.data.setsRoot, "not_a_handoff");
    this.activeSets.push(this.verifyRecord(record));
  }

  /** Checks PROOF-1 to PROOF-7, which are the same for both kinds of proof, and returns the pending set. */
  verifyRecord({ proof: { data, commit }, sourceHeader, setNumber, delta }: RecordValue): ValidatorSet {
    const active = this.activeSets[Number(setNumber)];
    check(active !== undefined, "unknown_set", `set_number=${setNumber}, expected below ${this.activeSets.length}`);
    const pending = applyDelta(active, delta);
    checkRoot(Sets.hashTreeRoot({ setNumber, active, pending }), data.setsRoot, "wrong_sets_root");
    checkRoot(BlockHeader.hashTreeRoot(sourceHeader), data.source.root, "wrong_source_header");

    const committee = [...active, ...delta.added];
    check(commit.bits.bitLen === committee.length, "wrong_certificate_bits", `bit count=${commit.bits.bitLen}, expected ${committee.length}`);
    const signers = commit.bits.intersectValues(committee);
    for (const set of [active, pending]) {
      const stake = sumStake(set.filter((entry) => signers.includes(entry)));
      check(3n * stake >= 2n * sumStake(set), "no_quorum", `stake=${stake}, expected two thirds of ${sumStake(set)}`);
    }
    const message = hashParts(Vote.hashTreeRoot({ data, commit: true }), hashParts("puddlewick/1/vote", this.genesisRoot));
    const keys = signers.map((entry) => entry.publicKey);
    check(isValidAggregate(keys, message, commit.signature), "bad_certificate_signature", `signer count=${keys.length}`);
    return pending;
  }
}

/** Checks that state is the post-state of a verified record's source block. */
export function verifyState(state: StateValue, record: RecordValue): void {
  checkRoot(State.hashTreeRoot(state), record.sourceHeader.stateRoot, "wrong_state_root");
}

/** Returns the kind of a record's proof (PROOF-KIND-1). */
export function getProofKind(record: RecordValue): "block" | "epoch" {
  return record.proof.data.slot >= MAX_SLOT ? "block" : "epoch";
}

/** Returns the slot of a header's `slot` field, which holds a position from version 3 on (POSITION-1). */
export function getSlot(position: bigint): bigint {
  return position < SEGMENT_BASE ? position : (position - SEGMENT_BASE) / POSITIONS_PER_SLOT;
}
