// The containers of spec/types.md and spec/finality-proofs.md, declared for @chainsafe/ssz.
import {
  BitListType,
  BooleanType,
  ByteVectorType,
  ContainerType,
  ListBasicType,
  ListCompositeType,
  UintBigintType,
  type ValueOf,
  VectorCompositeType,
} from "@chainsafe/ssz";
import { MultiShapeType } from "./shapes.js";

const MAX_MEMBERS = 256;
const MAX_GROUPS = 2 ** 15;
const MAX_VALIDATORS = 2 ** 20;
const MAX_ACCOUNTS = 2 ** 28;
const MAX_REVOCATIONS = 65536;
const MAX_NEW_VALIDATORS = 1024;
const MAX_REFERENCES = 2 ** 20;
const MAX_BLOCKED_ACCOUNTS = 256;
export const RECENT_ROOTS = 64;

const uint8 = new UintBigintType(1);
const uint64 = new UintBigintType(8);
const bool = new BooleanType();
const Bytes32 = new ByteVectorType(32);
const BLSKey = new ByteVectorType(48);

const Member = new ContainerType({ publicKey: Bytes32, name: Bytes32, nonce: uint64, isActive: bool });
const Group = new ContainerType({
  member: uint64,
  publicKey: BLSKey,
  stake: uint64,
  firstValidator: uint64,
  validatorCount: uint64,
  isConvicted: bool,
});
const Validator = new ContainerType({ publicKey: BLSKey, stake: uint64, groupId: uint64, member: uint64 });
const Account = new ContainerType({
  publicKey: Bytes32,
  balance: uint64,
  nonce: uint64,
  previousHash: new ByteVectorType(8),
  member: uint64,
});
const Justified = new ContainerType({ slot: uint64, root: Bytes32 });

export const SetEntry = new ContainerType({ groupId: uint64, member: uint64, publicKey: BLSKey, stake: uint64 });

export const Sets = new ContainerType({
  setNumber: uint64,
  active: new ListCompositeType(SetEntry, MAX_GROUPS),
  pending: new ListCompositeType(SetEntry, MAX_GROUPS),
});

const baseCoreFields = {
  configRoot: Bytes32,
  slot: uint64,
  height: uint64,
  justified: Justified,
  recentRoots: new VectorCompositeType(Bytes32, RECENT_ROOTS),
  sets: Sets,
  pendingSlot: uint64,
  totalSupply: uint64,
  governanceNonce: uint64,
  members: new ListCompositeType(Member, MAX_MEMBERS),
  groups: new ListCompositeType(Group, MAX_GROUPS),
  participation: new ListBasicType(uint64, MAX_GROUPS),
  revocations: new ListCompositeType(new ContainerType({ member: uint64, serial: uint64 }), MAX_REVOCATIONS),
};

const stateListFields = {
  validators: new ListCompositeType(Validator, MAX_VALIDATORS),
  accounts: new ListCompositeType(Account, MAX_ACCOUNTS),
};

const extendedCoreFields = {
  ...baseCoreFields,
  upgradeVersion: uint64,
  upgradeSlot: uint64,
  blockLimit: uint64,
  missed: new ListBasicType(uint8, MAX_GROUPS),
  accountAllowances: new ListBasicType(uint64, MAX_MEMBERS),
};

const Ledger = new ContainerType({
  referenceCount: uint64,
  evictedWriter: uint64,
  evictedHeight: uint64,
  otherHeight: uint64,
  suspension: uint8,
  debitBlocked: new ListBasicType(uint64, MAX_BLOCKED_ACCOUNTS),
  creditBlocked: new ListBasicType(uint64, MAX_BLOCKED_ACCOUNTS),
});

const BaseState = new ContainerType({ core: new ContainerType(baseCoreFields), ...stateListFields });

const LedgerState = new ContainerType({
  core: new ContainerType({
    ...extendedCoreFields,
    segmentIntervalMs: uint64,
    slotSegmentCount: uint64,
    slotTransferCount: uint64,
    ledgers: new ListCompositeType(Ledger, MAX_MEMBERS),
  }),
  ...stateListFields,
  references: new ListCompositeType(new ByteVectorType(24), MAX_REFERENCES),
});

/** The byte index of the first offset in a StateCore, which follows the offsets of State. */
const CORE_OFFSET_INDEX = 2136;

export const State = new MultiShapeType<ValueOf<typeof BaseState> & Partial<Pick<ValueOf<typeof LedgerState>, "references">>>(
  [
    { name: "base", type: BaseState, offsets: [[0, 12], [12 + CORE_OFFSET_INDEX, 2180]] },
    {
      name: "extended",
      type: new ContainerType({ core: new ContainerType(extendedCoreFields), ...stateListFields }),
      offsets: [[0, 12], [12 + CORE_OFFSET_INDEX, 2212]],
    },
    { name: "ledger", type: LedgerState, offsets: [[0, 16], [16 + CORE_OFFSET_INDEX, 2240]] },
  ],
  ({ core }) => ("ledgers" in core ? "ledger" : "upgradeVersion" in core ? "extended" : "base"),
);

export const BlockHeader = new ContainerType({
  slot: uint64,
  proposer: uint64,
  parentRoot: Bytes32,
  stateRoot: Bytes32,
  bodyRoot: Bytes32,
  height: uint64,
  justifiedSlot: uint64,
  setsRoot: Bytes32,
  recentRootsRoot: Bytes32,
});

const VoteData = new ContainerType({ slot: uint64, blockRoot: Bytes32, source: Justified, setsRoot: Bytes32 });

export const Vote = new ContainerType({ data: VoteData, commit: bool });

export const FinalizedRecord = new ContainerType({
  proof: new ContainerType({
    data: VoteData,
    commit: new ContainerType({ bits: new BitListType(MAX_GROUPS), signature: new ByteVectorType(96) }),
  }),
  sourceHeader: BlockHeader,
  setNumber: uint64,
  delta: new ContainerType({
    removed: new ListBasicType(uint64, MAX_GROUPS),
    added: new ListCompositeType(SetEntry, MAX_NEW_VALIDATORS),
  }),
});

export const Handoffs = new ContainerType({ records: new ListCompositeType(FinalizedRecord, 65536) });

const CONFIG_BYTES = 6 * 8 + 3 + 1 + 1;

/** The configuration is opaque here, so these fields give the encoding of Genesis but not its root. */
const baseGenesisFields = {
  config: new ByteVectorType(CONFIG_BYTES),
  members: new ListCompositeType(new ContainerType({ publicKey: Bytes32, name: Bytes32 }), MAX_MEMBERS),
  groups: new ListCompositeType(new ContainerType({ member: uint64, publicKey: BLSKey, validatorCount: uint64 }), MAX_GROUPS),
  validators: new ListCompositeType(new ContainerType({ publicKey: BLSKey, stake: uint64 }), MAX_VALIDATORS),
  accounts: new ListCompositeType(new ContainerType({ publicKey: Bytes32, balance: uint64, member: uint64 }), MAX_ACCOUNTS),
};

const BaseGenesis = new ContainerType(baseGenesisFields);
const extendedGenesisFields = { ...baseGenesisFields, protocolVersion: uint64 };

export const Genesis = new MultiShapeType<ValueOf<typeof BaseGenesis>>(
  [
    { name: "base", type: BaseGenesis, offsets: [[CONFIG_BYTES, 69]] },
    { name: "extended", type: new ContainerType(extendedGenesisFields), offsets: [[CONFIG_BYTES, 77]] },
    { name: "ledger", type: new ContainerType({ ...extendedGenesisFields, segmentIntervalMs: uint64 }), offsets: [[CONFIG_BYTES, 85]] },
  ],
  (genesis) => ("segmentIntervalMs" in genesis ? "ledger" : "protocolVersion" in genesis ? "extended" : "base"),
);

/** sender and recipient are whole words, with the writer and the checked height (SIGN-WORDS-1). */
export const Transfer = new ContainerType({
  sender: uint64,
  recipient: uint64,
  amount: uint64,
  nonce: uint64,
  previousHash: new ByteVectorType(8),
  expirySlot: uint64,
  reference: new ByteVectorType(16),
});

export const SignedTransfer = new ContainerType({ transfer: Transfer, signature: new ByteVectorType(64) });

const AncestorLink = new ContainerType({ header: BlockHeader, index: uint64, branch: new VectorCompositeType(Bytes32, 6) });

export const Receipt = new ContainerType({
  version: uint64,
  genesisRoot: Bytes32,
  handoffs: Handoffs,
  record: FinalizedRecord,
  links: new ListCompositeType(AncestorLink, 65536),
  transfer: SignedTransfer,
  transferIndex: uint64,
  transferBranch: new VectorCompositeType(Bytes32, 23),
  resultsChunk: Bytes32,
  resultsBranch: new VectorCompositeType(Bytes32, 18),
});
