# Protocol constants. They are the same on every network, so every SSZ type has one shape.
MAX_SLOT: 1099511627776            # 2^40
MAX_MEMBERS: 256
MAX_GROUPS: 32768                  # 2^15, counting every group ever registered
MAX_VALIDATORS: 1048576            # 2^20, counting every validator ever registered
MAX_VALIDATOR_STAKE: 1099511627776 # 2^40, so that 3 * total stake fits uint64
MAX_ACCOUNTS: 268435456            # 2^28
MAX_TRANSFERS: 524288              # 2^19
MAX_REVOCATIONS: 65536
MAX_REVOCATIONS_PER_MEMBER: 256
MAX_OPERATIONS: 4
MAX_OPERATION_BYTES: 262144        # 2^18
MAX_EVIDENCE: 16
MAX_NEW_VALIDATORS: 1024
MAX_NEW_ACCOUNTS: 4096
RECENT_ROOTS: 64
MAX_CERTIFICATE_AGE: 32
CHUNK_ELEMENTS: 4096
CLOCK_TOLERANCE_MS: 500
