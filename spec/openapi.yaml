openapi: 3.0.3
info:
  title: Puddlewick node API
  version: "1"
  description: >
    The API that every Puddlewick client serves. api.md has the rules that a schema cannot express,
    and decides where the two differ. Integers are decimal strings and bytes are 0x hex (API-JSON-1).
    A response has exactly the fields listed here. Unknown request fields are ignored.
  license: {name: Apache-2.0, url: "https://www.apache.org/licenses/LICENSE-2.0"}
servers:
  - url: /
security:
  - {}
  - memberToken: []
tags:
  - {name: node, description: The node itself}
  - {name: chain, description: "Blocks, states and events"}
  - {name: proofs, description: Finality proofs (finality-proofs.md)}
  - {name: bank, description: Accounts and transfers (transfers.md)}
  - {name: governance, description: Operations (transition.md)}

paths:
  /eth/v1/node/health:
    get:
      operationId: getHealth
      tags: [node]
      summary: Whether the node is ready
      parameters:
        - {name: syncing_status, in: query, description: Replaces the status 206, schema: {type: integer, minimum: 200, maximum: 599}}
      security: []
      responses:
        "200":
          description: Ready. There is no body.
        "206":
          description: Syncing. There is no body.
        "503":
          description: Diverged. There is no body.
        "400": {$ref: '#/components/responses/MalformedRequest'}
        default:
          description: The status given by syncing_status, or an error.
  /eth/v1/node/version:
    get:
      operationId: getVersion
      tags: [node]
      summary: The client's name and version
      responses:
        "200":
          description: The version
          content:
            application/json:
              schema: {$ref: '#/components/schemas/VersionResponse'}
        default: {$ref: '#/components/responses/GeneralError'}
  /eth/v1/node/syncing:
    get:
      operationId: getSyncStatus
      tags: [node]
      summary: Head, finality and sync progress
      responses:
        "200":
          description: The status
          content:
            application/json:
              schema: {$ref: '#/components/schemas/SyncStatusResponse'}
        default: {$ref: '#/components/responses/GeneralError'}
  /eth/v1/node/identity:
    get:
      operationId: getIdentity
      tags: [node]
      summary: The node's key, member and addresses
      responses:
        "200":
          description: The identity
          content:
            application/json:
              schema: {$ref: '#/components/schemas/IdentityResponse'}
        default: {$ref: '#/components/responses/GeneralError'}
  /eth/v1/node/peers:
    get:
      operationId: getPeers
      tags: [node]
      summary: The authenticated peers
      parameters:
        - {name: state, in: query, schema: {type: array, items: {type: string, enum: [disconnected, connecting, connected, disconnecting]}}}
        - {name: direction, in: query, schema: {type: array, items: {type: string, enum: [inbound, outbound]}}}
      responses:
        "200":
          description: The peers
          content:
            application/json:
              schema: {$ref: '#/components/schemas/PeersResponse'}
        default: {$ref: '#/components/responses/GeneralError'}
  /eth/v1/node/peer_count:
    get:
      operationId: getPeerCount
      tags: [node]
      summary: The number of authenticated peers
      responses:
        "200":
          description: The counts
          content:
            application/json:
              schema: {$ref: '#/components/schemas/PeerCountResponse'}
        default: {$ref: '#/components/responses/GeneralError'}
  /metrics:
    get:
      operationId: getMetrics
      tags: [node]
      summary: Prometheus metrics (NODE-METRICS-1)
      responses:
        "200":
          description: The text exposition format
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: '#/components/responses/GeneralError'}
  /eth/v1/beacon/genesis:
    get:
      operationId: getGenesis
      tags: [chain]
      summary: The genesis time and root
      responses:
        "200":
          description: The genesis
          content:
            application/json:
              schema: {$ref: '#/components/schemas/GenesisResponse'}
        default: {$ref: '#/components/responses/GeneralError'}
  /eth/v1/beacon/headers/{block_id}:
    get:
      operationId: getHeader
      tags: [chain]
      summary: A block's header
      parameters:
        - $ref: '#/components/parameters/BlockID'
      responses:
        "200":
          description: The header
          content:
            application/json:
              schema: {$ref: '#/components/schemas/HeaderResponse'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /eth/v1/beacon/states/{state_id}/root:
    get:
      operationId: getStateRoot
      tags: [chain]
      summary: A state's root
      parameters:
        - $ref: '#/components/parameters/StateID'
      responses:
        "200":
          description: The root
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StateRootResponse'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /eth/v1/beacon/states/{state_id}/finality_checkpoints:
    get:
      operationId: getFinalityCheckpoints
      tags: [chain]
      summary: The justified and finalized checkpoints, only for head and finalized
      parameters:
        - $ref: '#/components/parameters/StateID'
      responses:
        "200":
          description: The checkpoints
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FinalityCheckpointsResponse'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /eth/v1/events:
    get:
      operationId: subscribeEvents
      tags: [chain]
      summary: Server-sent events
      parameters:
        - name: topics
          in: query
          required: true
          description: Repeated or comma-separated
          schema:
            type: array
            minItems: 1
            items: {type: string, pattern: '^((block|head|head_v2|chain_reorg|finalized_checkpoint|finalized_block)(,|$))+$'}
      responses:
        "200":
          description: >
            An endless stream. An event's name is its topic, and its data has the schema that x-events
            gives. A comment line is sent at least every 15 s.
          content:
            text/event-stream:
              schema: {type: string}
              x-events:
                block: BlockEvent
                head: HeadEvent
                head_v2: HeadV2Event
                chain_reorg: ChainReorgEvent
                finalized_checkpoint: FinalizedCheckpointEvent
                finalized_block: FinalizedBlockEvent
        "400": {$ref: '#/components/responses/MalformedRequest'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/config:
    get:
      operationId: getConfig
      tags: [chain]
      summary: The network's configuration
      responses:
        "200":
          description: The configuration
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ConfigResponse'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/checkpoints/{epoch}:
    get:
      operationId: getCheckpoint
      tags: [chain]
      summary: An epoch's finalized checkpoint (FC-FINAL-4)
      parameters:
        - {name: epoch, in: path, required: true, schema: {type: string, pattern: '^(finalized|[0-9]+)$'}}
      responses:
        "200":
          description: The checkpoint
          content:
            application/json:
              schema: {$ref: '#/components/schemas/CheckpointResponse'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/blocks/{block_id}:
    get:
      operationId: getBlock
      tags: [chain]
      summary: An SSZ SignedBlock
      parameters:
        - $ref: '#/components/parameters/BlockID'
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "409": {$ref: '#/components/responses/MultipleSegments'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/blocks/{slot}/segments:
    get:
      operationId: getSegments
      tags: [chain]
      summary: A slot's block as SSZ Segments (API-ID-2)
      parameters:
        - {name: slot, in: path, required: true, schema: {$ref: '#/components/schemas/Uint64'}}
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/protocol:
    get:
      operationId: getProtocol
      tags: [chain]
      summary: The current and the scheduled protocol version (STF-VERSION-1)
      responses:
        "200":
          description: By the head state
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ProtocolResponse'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/participation:
    get:
      operationId: getParticipation
      tags: [chain]
      summary: The groups that have stopped voting (GRID-ABSENT-1)
      responses:
        "200":
          description: By the head state
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ParticipationResponse'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/blocks/{block_id}/manifest:
    get:
      operationId: getBlockManifest
      tags: [chain]
      summary: An SSZ BlockManifest
      parameters:
        - $ref: '#/components/parameters/BlockID'
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "409": {$ref: '#/components/responses/MultipleSegments'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/blocks/{block_id}/parts/{index}:
    get:
      operationId: getBlockPart
      tags: [chain]
      summary: An SSZ BlockPart (PART-ROOT-1)
      parameters:
        - $ref: '#/components/parameters/BlockID'
        - $ref: '#/components/parameters/Index'
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "409": {$ref: '#/components/responses/MultipleSegments'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/accounts/{index}/queue:
    get:
      operationId: getAccountQueue
      tags: [chain]
      summary: The sender's queued SignedTransfers, concatenated
      parameters:
        - $ref: '#/components/parameters/Index'
        - {name: from_nonce, in: query, description: The lowest nonce, schema: {$ref: '#/components/schemas/Uint64'}}
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/headers:
    get:
      operationId: getHeaders
      tags: [chain]
      summary: SSZ Headers of the head's chain, oldest first
      parameters:
        - {name: from_slot, in: query, description: The lowest position or slot, schema: {$ref: '#/components/schemas/Uint64'}}
        - {name: count, in: query, description: The most headers, schema: {type: integer, minimum: 1, maximum: 1024, default: 64}}
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/states/{state_id}:
    get:
      operationId: getState
      tags: [chain]
      summary: An SSZ State
      parameters:
        - $ref: '#/components/parameters/StateID'
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/states/{state_id}/manifest:
    get:
      operationId: getManifest
      tags: [proofs]
      summary: An SSZ StateManifest
      parameters:
        - $ref: '#/components/parameters/StateID'
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/states/{state_id}/chunks/{index}:
    get:
      operationId: getChunk
      tags: [proofs]
      summary: One chunk of a state (CHECKPOINT-CHUNK-1)
      parameters:
        - $ref: '#/components/parameters/StateID'
        - $ref: '#/components/parameters/Index'
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/finality_proofs/{slot}:
    get:
      operationId: getFinalityProof
      tags: [proofs]
      summary: The SSZ FinalizedRecord whose source block has the lowest position at or above slot, or the latest
      parameters:
        - {name: slot, in: path, required: true, schema: {type: string, pattern: '^(latest|[0-9]+)$'}}
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/handoffs:
    get:
      operationId: getHandoffs
      tags: [proofs]
      summary: SSZ Handoffs
      parameters:
        - {name: first_set_number, in: query, description: 0 by default, schema: {$ref: '#/components/schemas/Uint64'}}
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/anchor:
    get:
      operationId: getAnchor
      tags: [proofs]
      summary: The SSZ CheckpointAnchor of the latest finalized epoch (REQ-ANCHOR-1)
      responses:
        "200": {$ref: '#/components/responses/SSZ'}
        "404": {$ref: '#/components/responses/NotFound'}
        "406": {$ref: '#/components/responses/NotAcceptable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/accounts/{index}:
    get:
      operationId: getAccount
      tags: [bank]
      summary: An account
      parameters:
        - $ref: '#/components/parameters/Index'
        - {name: state, in: query, description: The state to read, schema: {type: string, enum: [finalized, head], default: finalized}}
      responses:
        "200":
          description: The account
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AccountResponse'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/transfers:
    post:
      operationId: submitTransfers
      tags: [bank]
      summary: Submit transfers (SUBMIT-1 to SUBMIT-10)
      description: >-
        Resubmitting identical fields is safe. From version 3 on, the ledger decides each UETR of a member once
        if the sender follows paying-once.md, as an outbox or a gateway does.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, minItems: 1, maxItems: 10000, items: {$ref: '#/components/schemas/SignedTransfer'}}
          application/octet-stream:
            schema: {type: string, format: binary, description: 1 to 10000 concatenated 128-byte SignedTransfers}
      responses:
        "200":
          description: One answer for each transfer, in order
          content:
            application/json:
              schema: {$ref: '#/components/schemas/BatchResponse'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "413": {$ref: '#/components/responses/BatchTooLarge'}
        "415": {$ref: '#/components/responses/UnsupportedMediaType'}
        "429": {$ref: '#/components/responses/RateLimited'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/transfers/status:
    post:
      operationId: getTransferStatuses
      tags: [bank]
      summary: The statuses of many transfers
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, minItems: 1, maxItems: 10000, items: {$ref: '#/components/schemas/RequestTransferID'}}
      responses:
        "200":
          description: One answer for each id, in order
          content:
            application/json:
              schema: {$ref: '#/components/schemas/BatchResponse'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "413": {$ref: '#/components/responses/BatchTooLarge'}
        "415": {$ref: '#/components/responses/UnsupportedMediaType'}
        "429": {$ref: '#/components/responses/RateLimited'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/transfers/{id}:
    get:
      operationId: getTransferStatus
      tags: [bank]
      summary: A transfer's status (STATUS-1). No error permits paying again
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/RequestTransferID'}}
      responses:
        "200":
          description: The status
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StatusResponse'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/members/{member}/transfers:
    get:
      operationId: getFeed
      tags: [bank]
      summary: A member's finalized transfers, incoming and outgoing (API-FEED-1)
      parameters:
        - {name: member, in: path, required: true, schema: {$ref: '#/components/schemas/Uint64'}}
        - {name: cursor, in: query, description: 0-0 by default, schema: {$ref: '#/components/schemas/Cursor'}}
        - {name: limit, in: query, description: The most items, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FeedResponse'}
        "400": {$ref: '#/components/responses/MalformedRequest'}
        "404": {$ref: '#/components/responses/NotFound'}
        "410": {$ref: '#/components/responses/HistoryUnavailable'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}
  /puddlewick/v1/operations:
    post:
      operationId: submitOperation
      tags: [governance]
      summary: Submit an operation
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary, description: An SSZ SignedOperation}
      responses:
        "200":
          description: It is held, or was already
          content:
            application/json:
              schema: {$ref: '#/components/schemas/OperationResponse'}
        "400":
          description: malformed_request, or the code of the rule that failed
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Error'}
        "413": {$ref: '#/components/responses/BatchTooLarge'}
        "415": {$ref: '#/components/responses/UnsupportedMediaType'}
        "429": {$ref: '#/components/responses/RateLimited'}
        "503": {$ref: '#/components/responses/NotReady'}
        default: {$ref: '#/components/responses/GeneralError'}

components:
  securitySchemes:
    memberToken:
      type: http
      scheme: bearer
      description: Required with TLS (API-AUTH-1). 306 hex digits, with an optional 0x.

  parameters:
    BlockID:
      {name: block_id, in: path, required: true, description: API-ID-1, schema: {type: string, pattern: '^(head|finalized|genesis|[0-9]+|0x[0-9a-fA-F]{64})$'}}
    StateID:
      {name: state_id, in: path, required: true, description: API-ID-1, schema: {type: string, pattern: '^(head|finalized|justified|genesis|[0-9]+|0x[0-9a-fA-F]{64})$'}}
    Index:
      {name: index, in: path, required: true, schema: {$ref: '#/components/schemas/Uint64'}}

  headers:
    RetryAfter: {required: true, description: Seconds, schema: {type: integer, minimum: 0}}

  responses:
    SSZ:
      description: The SSZ encoding of the type that the summary names
      headers:
        Puddlewick-Finalized: {required: true, schema: {type: string, enum: ["true", "false"]}}
      content:
        application/octet-stream:
          schema: {type: string, format: binary}
    MalformedRequest:
      description: A parameter or the body is malformed. Nothing was processed
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [400]}, error: {enum: [malformed_request]}}
    NotFound:
      description: The node does not know it
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [404]}, error: {enum: [not_found, transfer_not_found]}}
    NotAcceptable:
      description: Accept does not allow application/octet-stream
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [406]}, error: {enum: [not_acceptable]}}
    MultipleSegments:
      description: The slot has several segments, which blocks/{slot}/segments gives
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [409]}, error: {enum: [multiple_segments]}}
    HistoryUnavailable:
      description: The node lacks that finalized history
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [410]}, error: {enum: [history_unavailable]}}
    BatchTooLarge:
      description: More than 10,000 items or 8 MiB (API-LIMIT-1)
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [413]}, error: {enum: [batch_too_large]}}
    UnsupportedMediaType:
      description: Content-Type is not one of those listed
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [415]}, error: {enum: [unsupported_media_type]}}
    RateLimited:
      description: The member's rate limit
      headers:
        Retry-After: {$ref: '#/components/headers/RetryAfter'}
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [429]}, error: {enum: [rate_limited]}}
    NotReady:
      description: The node is not ready (API-READY-1), or has not established its pinned checkpoint (SYNC-PIN-1)
      headers:
        Retry-After: {$ref: '#/components/headers/RetryAfter'}
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [503]}, error: {enum: [syncing, diverged, upgrade_required]}}
    GeneralError:
      description: An error that any endpoint may give (API-ERROR-1)
      content:
        application/json:
          schema:
            allOf:
              - {$ref: '#/components/schemas/Error'}
              - properties: {code: {enum: [400, 401, 405, 406, 429, 500]}, error: {enum: [malformed_request, unauthorized, method_not_allowed, not_acceptable, rate_limited, internal_error]}}

  schemas:
    Uint64: {type: string, pattern: '^(0|[1-9][0-9]{0,19})$', description: Below 2^64}
    Bytes8: {type: string, pattern: '^0x[0-9a-f]{16}$'}
    Bytes16: {type: string, pattern: '^0x[0-9a-f]{32}$'}
    Bytes32: {type: string, pattern: '^0x[0-9a-f]{64}$'}
    Bytes96: {type: string, pattern: '^0x[0-9a-f]{192}$'}
    TransferID: {type: string, pattern: '^0x[0-9a-f]{96}$', description: SIGN-ID-1}
    RequestTransferID: {type: string, pattern: '^0x[0-9a-fA-F]{96}$'}
    Cursor: {type: string, pattern: '^[0-9]+-[0-9]+(-[0-9a-f]{16})?$', description: "POSITION-INDEX, optionally with the start of the genesis root (API-FEED-1)"}
    Address: {type: string, pattern: '^.+:[0-9]+$', description: "host:port"}
    AlwaysTrue: {type: boolean, enum: [true]}
    AlwaysFalse: {type: boolean, enum: [false]}
    Error:
      description: API-ERROR-1
      type: object
      additionalProperties: false
      required: [code, error, message]
      properties:
        code: {type: integer, minimum: 400, maximum: 599}
        error: {type: string, pattern: '^[a-z_]+$'}
        message: {type: string, minLength: 1}
    VersionResponse:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [version]
          properties:
            version: {type: string, pattern: '^[a-z][a-z0-9-]*/.+$'}
    SyncStatusResponse:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [head_slot, head_position, sync_distance, is_syncing, is_optimistic, el_offline, state, phase, progress_percent, seconds_left, clock_ms, peer_clock_ms, finalized_slot, finalized_position, finalized_epoch, earliest_slot, backfill_slot, reached_stake, total_stake]
          properties:
            head_slot: {$ref: '#/components/schemas/Uint64'}
            head_position: {$ref: '#/components/schemas/Uint64'}
            sync_distance: {$ref: '#/components/schemas/Uint64'}
            is_syncing: {type: boolean}
            is_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
            el_offline: {$ref: '#/components/schemas/AlwaysFalse'}
            state: {type: string, enum: [syncing, ready, diverged, upgrade_required]}
            phase: {type: string, enum: [none, connecting, handoffs, state, blocks]}
            progress_percent: {type: string, pattern: '^(100|[1-9]?[0-9])$'}
            seconds_left: {$ref: '#/components/schemas/Uint64'}
            clock_ms: {$ref: '#/components/schemas/Uint64'}
            peer_clock_ms: {$ref: '#/components/schemas/Uint64'}
            finalized_slot: {$ref: '#/components/schemas/Uint64'}
            finalized_position: {$ref: '#/components/schemas/Uint64'}
            finalized_epoch: {$ref: '#/components/schemas/Uint64'}
            earliest_slot: {$ref: '#/components/schemas/Uint64'}
            backfill_slot: {$ref: '#/components/schemas/Uint64'}
            reached_stake: {$ref: '#/components/schemas/Uint64'}
            total_stake: {$ref: '#/components/schemas/Uint64'}
            is_pin_unavailable: {type: boolean}
    IdentityResponse:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [peer_id, enr, p2p_addresses, discovery_addresses, metadata, public_key, member, peer_address, direct_address]
          properties:
            peer_id: {type: string, minLength: 1}
            enr: {type: string, maxLength: 0}
            p2p_addresses: {type: array, items: {type: string, pattern: '^/'}}
            discovery_addresses: {type: array, maxItems: 0, items: {type: string}}
            metadata:
              type: object
              additionalProperties: false
              required: [seq_number, attnets]
              properties:
                seq_number: {type: string, enum: ["0"]}
                attnets: {type: string, enum: ["0x0000000000000000"]}
            public_key: {$ref: '#/components/schemas/Bytes32'}
            member: {$ref: '#/components/schemas/Uint64'}
            peer_address: {$ref: '#/components/schemas/Address'}
            direct_address: {$ref: '#/components/schemas/Address'}
            duplicate_address: {$ref: '#/components/schemas/Address'}
    Peer:
      type: object
      additionalProperties: false
      required: [peer_id, enr, last_seen_p2p_address, state, direction, client, member, highest_version]
      properties:
        peer_id: {type: string, minLength: 1}
        enr: {type: string, maxLength: 0}
        last_seen_p2p_address: {type: string}
        state: {type: string, enum: [connected]}
        direction: {type: string, enum: [inbound, outbound]}
        client: {type: string}
        highest_version: {$ref: '#/components/schemas/Uint64'}
        member: {$ref: '#/components/schemas/Uint64'}
    PeersResponse:
      type: object
      additionalProperties: false
      required: [data, meta]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/Peer'}}
        meta:
          type: object
          additionalProperties: false
          required: [count]
          properties:
            count: {type: integer, minimum: 0}
    PeerCountResponse:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [connected, connecting, disconnected, disconnecting]
          properties:
            connected: {$ref: '#/components/schemas/Uint64'}
            connecting: {type: string, enum: ["0"]}
            disconnected: {type: string, enum: ["0"]}
            disconnecting: {type: string, enum: ["0"]}
    GenesisResponse:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [genesis_time, genesis_validators_root, genesis_fork_version]
          properties:
            genesis_time: {$ref: '#/components/schemas/Uint64'}
            genesis_validators_root: {$ref: '#/components/schemas/Bytes32'}
            genesis_fork_version: {type: string, enum: ["0x00000001"]}
    BlockHeader:
      type: object
      additionalProperties: false
      required: [slot, position, proposer_index, parent_root, state_root, body_root, height, justified_slot, justified_position, sets_root, recent_roots_root]
      properties:
        slot: {$ref: '#/components/schemas/Uint64'}
        position: {$ref: '#/components/schemas/Uint64'}
        proposer_index: {$ref: '#/components/schemas/Uint64'}
        parent_root: {$ref: '#/components/schemas/Bytes32'}
        state_root: {$ref: '#/components/schemas/Bytes32'}
        body_root: {$ref: '#/components/schemas/Bytes32'}
        height: {$ref: '#/components/schemas/Uint64'}
        justified_slot: {$ref: '#/components/schemas/Uint64'}
        justified_position: {$ref: '#/components/schemas/Uint64'}
        sets_root: {$ref: '#/components/schemas/Bytes32'}
        recent_roots_root: {$ref: '#/components/schemas/Bytes32'}
    HeaderResponse:
      type: object
      additionalProperties: false
      required: [data, finalized, execution_optimistic]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [root, canonical, header]
          properties:
            root: {$ref: '#/components/schemas/Bytes32'}
            canonical: {type: boolean}
            header:
              type: object
              additionalProperties: false
              required: [message, signature]
              properties:
                message: {$ref: '#/components/schemas/BlockHeader'}
                signature: {$ref: '#/components/schemas/Bytes96'}
        finalized: {type: boolean}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    StateRootResponse:
      type: object
      additionalProperties: false
      required: [data, finalized, execution_optimistic]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [root]
          properties:
            root: {$ref: '#/components/schemas/Bytes32'}
        finalized: {type: boolean}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    EpochRoot:
      type: object
      additionalProperties: false
      required: [epoch, root]
      properties:
        epoch: {$ref: '#/components/schemas/Uint64'}
        root: {$ref: '#/components/schemas/Bytes32'}
    FinalityCheckpointsResponse:
      type: object
      additionalProperties: false
      required: [data, finalized, execution_optimistic]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [previous_justified, current_justified, finalized]
          properties:
            previous_justified: {$ref: '#/components/schemas/EpochRoot'}
            current_justified: {$ref: '#/components/schemas/EpochRoot'}
            finalized: {$ref: '#/components/schemas/EpochRoot'}
        finalized: {type: boolean}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    ProtocolResponse:
      type: object
      required: [data]
      properties:
        data:
          type: object
          required: [version, highest_version, upgrade_version, upgrade_epoch, block_limit, segment_interval_ms]
          properties:
            version: {$ref: '#/components/schemas/Uint64'}
            highest_version: {$ref: '#/components/schemas/Uint64'}
            upgrade_version: {$ref: '#/components/schemas/Uint64'}
            upgrade_epoch: {$ref: '#/components/schemas/Uint64'}
            block_limit: {$ref: '#/components/schemas/Uint64'}
            segment_interval_ms: {$ref: '#/components/schemas/Uint64'}
    ParticipationResponse:
      type: object
      required: [data]
      properties:
        data:
          type: object
          required: [total_stake, absent_stake, absent_groups]
          properties:
            total_stake: {$ref: '#/components/schemas/Uint64'}
            absent_stake: {$ref: '#/components/schemas/Uint64'}
            absent_groups:
              type: array
              items:
                type: object
                required: [group_id, member, stake]
                properties:
                  group_id: {$ref: '#/components/schemas/Uint64'}
                  member: {$ref: '#/components/schemas/Uint64'}
                  stake: {$ref: '#/components/schemas/Uint64'}
    ConfigResponse:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [genesis_time, slot_duration_ms, slots_per_epoch, slots_per_checkpoint, max_transfers_per_block, vote_subnet_count, currency, currency_decimals, is_development, genesis_root]
          properties:
            genesis_time: {$ref: '#/components/schemas/Uint64'}
            slot_duration_ms: {$ref: '#/components/schemas/Uint64'}
            slots_per_epoch: {$ref: '#/components/schemas/Uint64'}
            slots_per_checkpoint: {$ref: '#/components/schemas/Uint64'}
            max_transfers_per_block: {$ref: '#/components/schemas/Uint64'}
            vote_subnet_count: {$ref: '#/components/schemas/Uint64'}
            currency: {type: string, maxLength: 3}
            currency_decimals: {$ref: '#/components/schemas/Uint64'}
            is_development: {type: boolean}
            genesis_root: {$ref: '#/components/schemas/Bytes32'}
    CheckpointResponse:
      type: object
      additionalProperties: false
      required: [data, finalized, execution_optimistic]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [epoch, slot, position, block_root, state_root]
          properties:
            epoch: {$ref: '#/components/schemas/Uint64'}
            slot: {$ref: '#/components/schemas/Uint64'}
            position: {$ref: '#/components/schemas/Uint64'}
            block_root: {$ref: '#/components/schemas/Bytes32'}
            state_root: {$ref: '#/components/schemas/Bytes32'}
        finalized: {$ref: '#/components/schemas/AlwaysTrue'}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    AccountResponse:
      type: object
      additionalProperties: false
      required: [data, finalized, execution_optimistic]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [index, member, public_key, balance, nonce, previous_hash, slot, position, height]
          properties:
            index: {$ref: '#/components/schemas/Uint64'}
            member: {$ref: '#/components/schemas/Uint64'}
            public_key: {$ref: '#/components/schemas/Bytes32'}
            balance: {$ref: '#/components/schemas/Uint64'}
            nonce: {$ref: '#/components/schemas/Uint64'}
            previous_hash: {$ref: '#/components/schemas/Bytes8'}
            slot: {$ref: '#/components/schemas/Uint64'}
            position: {$ref: '#/components/schemas/Uint64'}
            height: {$ref: '#/components/schemas/Uint64'}
        finalized: {type: boolean}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    OperationResponse:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data:
          type: object
          additionalProperties: false
          required: [root]
          properties:
            root: {$ref: '#/components/schemas/Bytes32'}
    SignedTransfer:
      description: An item that does not match gets the item error malformed_transfer
      type: object
      required: [sender, recipient, amount, nonce, previous_hash, expiry_slot, reference, signature]
      properties:
        sender: {type: string, pattern: '^[0-9]+$', description: An account index below 2^32}
        recipient: {type: string, pattern: '^[0-9]+$', description: An account index below 2^32}
        writer: {type: string, pattern: '^[0-9]+$', description: "Below 2^32, and 0 by default (paying-once.md)"}
        checked_height: {type: string, pattern: '^[0-9]+$', description: "Below 2^32, and 0 by default (paying-once.md)"}
        amount: {type: string, pattern: '^[0-9]+$', description: In minor units}
        nonce: {type: string, pattern: '^[0-9]+$'}
        previous_hash: {type: string, pattern: '^0x[0-9a-fA-F]{16}$'}
        expiry_slot: {type: string, pattern: '^[0-9]+$', description: The last slot in which it can settle; 18446744073709551615 never expires}
        reference: {type: string, pattern: '^0x[0-9a-fA-F]{32}$', description: The UETR's 16 bytes}
        signature: {type: string, pattern: '^0x[0-9a-fA-F]{128}$'}
    PendingStatus:
      type: object
      additionalProperties: false
      required: [id, status, finalized]
      properties:
        id: {$ref: '#/components/schemas/TransferID'}
        status: {type: string, enum: [pending]}
        finalized: {$ref: '#/components/schemas/AlwaysFalse'}
        error: {type: string, enum: [stale_key]}
    IncludedStatus:
      type: object
      additionalProperties: false
      required: [id, status, finalized, block_slot, block_position, block_root, index]
      properties:
        id: {$ref: '#/components/schemas/TransferID'}
        status: {type: string, enum: [included]}
        finalized: {$ref: '#/components/schemas/AlwaysFalse'}
        block_slot: {$ref: '#/components/schemas/Uint64'}
        block_position: {$ref: '#/components/schemas/Uint64'}
        block_root: {$ref: '#/components/schemas/Bytes32'}
        index: {$ref: '#/components/schemas/Uint64'}
    SettledOrExpiredStatus:
      type: object
      additionalProperties: false
      required: [id, status, finalized, block_slot, block_position, block_root, index]
      properties:
        id: {$ref: '#/components/schemas/TransferID'}
        status: {type: string, enum: [settled, expired]}
        finalized: {$ref: '#/components/schemas/AlwaysTrue'}
        block_slot: {$ref: '#/components/schemas/Uint64'}
        block_position: {$ref: '#/components/schemas/Uint64'}
        block_root: {$ref: '#/components/schemas/Bytes32'}
        index: {$ref: '#/components/schemas/Uint64'}
    RejectedStatus:
      type: object
      additionalProperties: false
      required: [id, status, finalized, reason, block_slot, block_position, block_root, index]
      properties:
        id: {$ref: '#/components/schemas/TransferID'}
        status: {type: string, enum: [rejected]}
        finalized: {$ref: '#/components/schemas/AlwaysTrue'}
        reason: {type: string, enum: [insufficient_funds, unknown_recipient, inactive_member, blocked]}
        block_slot: {$ref: '#/components/schemas/Uint64'}
        block_position: {$ref: '#/components/schemas/Uint64'}
        block_root: {$ref: '#/components/schemas/Bytes32'}
        index: {$ref: '#/components/schemas/Uint64'}
    IgnoredStatus:
      description: The transfer used its nonce and decided nothing about the payment (paying-once.md)
      type: object
      additionalProperties: false
      required: [id, status, finalized, reason, block_slot, block_position, block_root, index]
      properties:
        id: {$ref: '#/components/schemas/TransferID'}
        status: {type: string, enum: [ignored]}
        finalized: {$ref: '#/components/schemas/AlwaysTrue'}
        reason: {type: string, enum: [duplicate, unchecked]}
        block_slot: {$ref: '#/components/schemas/Uint64'}
        block_position: {$ref: '#/components/schemas/Uint64'}
        block_root: {$ref: '#/components/schemas/Bytes32'}
        index: {$ref: '#/components/schemas/Uint64'}
    SupersededStatus:
      type: object
      additionalProperties: false
      required: [id, status, finalized, reason]
      properties:
        id: {$ref: '#/components/schemas/TransferID'}
        status: {type: string, enum: [rejected]}
        finalized: {$ref: '#/components/schemas/AlwaysTrue'}
        reason: {type: string, enum: [superseded]}
    Status:
      oneOf:
        - {$ref: '#/components/schemas/PendingStatus'}
        - {$ref: '#/components/schemas/IncludedStatus'}
        - {$ref: '#/components/schemas/SettledOrExpiredStatus'}
        - {$ref: '#/components/schemas/RejectedStatus'}
        - {$ref: '#/components/schemas/IgnoredStatus'}
        - {$ref: '#/components/schemas/SupersededStatus'}
    MalformedItemError:
      type: object
      additionalProperties: false
      required: [error, message, retryable]
      properties:
        error: {type: string, enum: [malformed_transfer, amount_overflow, malformed_request]}
        message: {type: string, minLength: 1}
        retryable: {$ref: '#/components/schemas/AlwaysFalse'}
    PermanentItemError:
      type: object
      additionalProperties: false
      required: [id, error, message, retryable]
      properties:
        id: {$ref: '#/components/schemas/TransferID'}
        error: {type: string, enum: [unknown_sender, nonce_reused, bad_signature, nonce_conflict, unknown_recipient, wrong_previous_hash, transfer_not_found]}
        message: {type: string, minLength: 1}
        retryable: {$ref: '#/components/schemas/AlwaysFalse'}
    RetryableItemError:
      type: object
      additionalProperties: false
      required: [id, error, message, retryable]
      properties:
        id: {$ref: '#/components/schemas/TransferID'}
        error: {type: string, enum: [pool_full, recipient_not_finalized, history_unavailable, syncing, diverged, upgrade_required]}
        message: {type: string, minLength: 1}
        retryable: {$ref: '#/components/schemas/AlwaysTrue'}
    NonceGapItemError:
      type: object
      additionalProperties: false
      required: [id, error, message, retryable, expected_nonce]
      properties:
        id: {$ref: '#/components/schemas/TransferID'}
        error: {type: string, enum: [nonce_gap]}
        message: {type: string, minLength: 1}
        retryable: {$ref: '#/components/schemas/AlwaysTrue'}
        expected_nonce: {$ref: '#/components/schemas/Uint64'}
    Answer:
      oneOf:
        - {$ref: '#/components/schemas/Status'}
        - {$ref: '#/components/schemas/MalformedItemError'}
        - {$ref: '#/components/schemas/PermanentItemError'}
        - {$ref: '#/components/schemas/RetryableItemError'}
        - {$ref: '#/components/schemas/NonceGapItemError'}
    StatusResponse:
      type: object
      additionalProperties: false
      required: [data, finalized, execution_optimistic]
      properties:
        data: {$ref: '#/components/schemas/Status'}
        finalized: {type: boolean}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    BatchResponse:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data: {type: array, minItems: 1, maxItems: 10000, items: {$ref: '#/components/schemas/Answer'}}
    FeedItem:
      type: object
      additionalProperties: false
      required: [sender, recipient, writer, checked_height, amount, nonce, previous_hash, expiry_slot, reference, id, status, finalized, block_slot, block_position, block_root, index]
      properties:
        sender: {$ref: '#/components/schemas/Uint64'}
        recipient: {$ref: '#/components/schemas/Uint64'}
        writer: {$ref: '#/components/schemas/Uint64'}
        checked_height: {$ref: '#/components/schemas/Uint64'}
        amount: {$ref: '#/components/schemas/Uint64'}
        nonce: {$ref: '#/components/schemas/Uint64'}
        previous_hash: {$ref: '#/components/schemas/Bytes8'}
        expiry_slot: {$ref: '#/components/schemas/Uint64'}
        reference: {$ref: '#/components/schemas/Bytes16'}
        id: {$ref: '#/components/schemas/TransferID'}
        status: {type: string, enum: [settled, rejected, expired, ignored]}
        finalized: {$ref: '#/components/schemas/AlwaysTrue'}
        reason: {type: string, enum: [insufficient_funds, unknown_recipient, inactive_member, blocked, duplicate, unchecked]}
        block_slot: {$ref: '#/components/schemas/Uint64'}
        block_position: {$ref: '#/components/schemas/Uint64'}
        block_root: {$ref: '#/components/schemas/Bytes32'}
        index: {$ref: '#/components/schemas/Uint64'}
      oneOf:
        - {properties: {status: {enum: [rejected, ignored]}}, required: [reason]}
        - {properties: {status: {enum: [settled, expired]}}, not: {required: [reason]}}
    FeedResponse:
      type: object
      additionalProperties: false
      required: [data, finalized, execution_optimistic, next_cursor, is_complete, finalized_slot, finalized_position]
      properties:
        data: {type: array, maxItems: 10000, items: {$ref: '#/components/schemas/FeedItem'}}
        finalized: {$ref: '#/components/schemas/AlwaysTrue'}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
        next_cursor: {$ref: '#/components/schemas/Cursor'}
        is_complete: {type: boolean}
        finalized_slot: {$ref: '#/components/schemas/Uint64'}
        finalized_position: {$ref: '#/components/schemas/Uint64'}
    BlockEvent:
      type: object
      additionalProperties: false
      required: [slot, position, block, execution_optimistic]
      properties:
        slot: {$ref: '#/components/schemas/Uint64'}
        position: {$ref: '#/components/schemas/Uint64'}
        block: {$ref: '#/components/schemas/Bytes32'}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    HeadEvent:
      type: object
      additionalProperties: false
      required: [slot, position, block, state, epoch_transition, previous_duty_dependent_root, current_duty_dependent_root, execution_optimistic]
      properties:
        slot: {$ref: '#/components/schemas/Uint64'}
        position: {$ref: '#/components/schemas/Uint64'}
        block: {$ref: '#/components/schemas/Bytes32'}
        state: {$ref: '#/components/schemas/Bytes32'}
        epoch_transition: {type: boolean}
        previous_duty_dependent_root: {$ref: '#/components/schemas/Bytes32'}
        current_duty_dependent_root: {$ref: '#/components/schemas/Bytes32'}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    HeadV2Event:
      type: object
      additionalProperties: false
      required: [version, data]
      properties:
        version: {type: string, enum: [phase0]}
        data:
          type: object
          additionalProperties: false
          required: [slot, position, block, state, payload_status, epoch_transition, current_epoch_dependent_root, next_epoch_dependent_root, execution_optimistic]
          properties:
            slot: {$ref: '#/components/schemas/Uint64'}
            position: {$ref: '#/components/schemas/Uint64'}
            block: {$ref: '#/components/schemas/Bytes32'}
            state: {$ref: '#/components/schemas/Bytes32'}
            payload_status: {type: string, enum: [full]}
            epoch_transition: {type: boolean}
            current_epoch_dependent_root: {$ref: '#/components/schemas/Bytes32'}
            next_epoch_dependent_root: {$ref: '#/components/schemas/Bytes32'}
            execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    ChainReorgEvent:
      type: object
      additionalProperties: false
      required: [slot, position, depth, old_head_block, new_head_block, old_head_state, new_head_state, epoch, execution_optimistic]
      properties:
        slot: {$ref: '#/components/schemas/Uint64'}
        position: {$ref: '#/components/schemas/Uint64'}
        depth: {$ref: '#/components/schemas/Uint64'}
        old_head_block: {$ref: '#/components/schemas/Bytes32'}
        new_head_block: {$ref: '#/components/schemas/Bytes32'}
        old_head_state: {$ref: '#/components/schemas/Bytes32'}
        new_head_state: {$ref: '#/components/schemas/Bytes32'}
        epoch: {$ref: '#/components/schemas/Uint64'}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    FinalizedCheckpointEvent:
      type: object
      additionalProperties: false
      required: [block, state, epoch, execution_optimistic]
      properties:
        block: {$ref: '#/components/schemas/Bytes32'}
        state: {$ref: '#/components/schemas/Bytes32'}
        epoch: {$ref: '#/components/schemas/Uint64'}
        execution_optimistic: {$ref: '#/components/schemas/AlwaysFalse'}
    FinalizedBlockEvent:
      type: object
      additionalProperties: false
      required: [slot, position, block, state, height]
      properties:
        slot: {$ref: '#/components/schemas/Uint64'}
        position: {$ref: '#/components/schemas/Uint64'}
        block: {$ref: '#/components/schemas/Bytes32'}
        state: {$ref: '#/components/schemas/Bytes32'}
        height: {$ref: '#/components/schemas/Uint64'}
