// Verifies receipts by spec/finality-proofs.md.
import { toHexString, type ValueOf } from "@chainsafe/ssz";
import { BlockHeader, type Genesis, RECENT_ROOTS, type Receipt, SignedTransfer, Transfer } from "./types.js";
import { check, checkRoot, getSlot, hashParts, Verifier } from "./verifier.js";

type ReceiptValue = ValueOf<typeof Receipt>;

const MAX_TRANSFERS = 2n ** 19n;
const RESULTS_PER_CHUNK = 32n;
const PARENT_LINK_INDEX = BigInt(RECENT_ROOTS);
// The index of the first leaf of each list under a BlockBody: its field index, above the levels of the list and its length.
const FIRST_TRANSFER_LEAF = 4n << 20n;
const FIRST_RESULTS_LEAF = 5n << 15n;

/** What a valid receipt proves. */
export interface Outcome {
  blockSlot: bigint;
  id: string;
  result: number;
}

function computeBranchRoot(leaf: Uint8Array, branch: Uint8Array[], index: bigint): Uint8Array {
  return branch.reduce((node, sibling, level) => ((index >> BigInt(level)) & 1n ? hashParts(sibling, node) : hashParts(node, sibling)), leaf);
}

/** Returns the header that the links lead to from the record's source (RECEIPT-2). */
function followLinks({ record, links }: ReceiptValue): ValueOf<typeof BlockHeader> {
  let current = record.sourceHeader;
  for (const { header, index, branch } of links) {
    const root = BlockHeader.hashTreeRoot(header);
    check(index <= PARENT_LINK_INDEX, "wrong_link", `index=${index}, expected at most ${PARENT_LINK_INDEX}`);
    if (index === PARENT_LINK_INDEX) {
      check(Buffer.concat(branch).every((byte) => byte === 0), "wrong_link", "a link to the parent has a branch, expected zeros");
      checkRoot(root, current.parentRoot, "wrong_link");
    } else {
      checkRoot(computeBranchRoot(root, branch, index), current.recentRootsRoot, "wrong_link");
    }
    current = header;
  }
  return current;
}

/** Returns a transfer's id (SIGN-ID-1). */
function computeTransferId(transfer: ValueOf<typeof Transfer>): string {
  const prefix = Buffer.alloc(16);
  prefix.writeBigUInt64BE(BigInt.asUintN(32, transfer.sender));
  prefix.writeBigUInt64BE(transfer.nonce, 8);
  return toHexString(Buffer.concat([prefix, Transfer.hashTreeRoot(transfer)]));
}

/** Checks RECEIPT-1 to RECEIPT-4. */
export function verifyReceipt(genesis: ReturnType<typeof Genesis.deserialize>, genesisRoot: Uint8Array, receipt: ReceiptValue): Outcome {
  check(receipt.version === 1n, "wrong_chain", `version=${receipt.version}, expected 1`);
  checkRoot(receipt.genesisRoot, genesisRoot, "wrong_chain");
  const verifier = new Verifier(genesis, genesisRoot);
  for (const handoff of receipt.handoffs.records) verifier.addHandoff(handoff);
  verifier.verifyRecord(receipt.record);

  const header = followLinks(receipt);
  const index = receipt.transferIndex;
  check(index < MAX_TRANSFERS, "wrong_transfer_branch", `transfer_index=${index}, expected below ${MAX_TRANSFERS}`);
  const transferRoot = SignedTransfer.hashTreeRoot(receipt.transfer);
  checkRoot(computeBranchRoot(transferRoot, receipt.transferBranch, FIRST_TRANSFER_LEAF + index), header.bodyRoot, "wrong_transfer_branch");
  const resultsLeaf = FIRST_RESULTS_LEAF + index / RESULTS_PER_CHUNK;
  checkRoot(computeBranchRoot(receipt.resultsChunk, receipt.resultsBranch, resultsLeaf), header.bodyRoot, "wrong_result_branch");
  const result = Buffer.from(receipt.resultsChunk).readUInt8(Number(index % RESULTS_PER_CHUNK));
  return { blockSlot: getSlot(header.slot), id: computeTransferId(receipt.transfer.transfer), result };
}
