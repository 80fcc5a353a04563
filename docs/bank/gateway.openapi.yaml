openapi: 3.0.3
info:
  title: Puddlewick gateway
  version: "1"
  description: |
    Pays once by UETR, and reports a member's proved incoming payments. gateway.md explains its use.
    Integers in JSON are decimal strings, amounts are in minor units, and bytes are 0x hex.
    Unknown query parameters and request fields are refused.
    After any error or timeout, repeat the request unchanged, at this gateway or another.
servers:
  - url: http://127.0.0.1:5080
security:
  - callerToken: []
paths:
  /v1/payments/{uetr}:
    parameters:
      - $ref: "#/components/parameters/UETR"
    put:
      operationId: putPayment
      summary: Pay once. A repetition returns the first payment.
      parameters:
        - {name: wait, in: query, description: The default is acknowledged., schema: {$ref: "#/components/schemas/Wait"}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Order"}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getPayment
      summary: Look up an outgoing payment. It never pays.
      parameters:
        - {name: wait, in: query, description: By default it does not wait., schema: {$ref: "#/components/schemas/Wait"}}
        - {name: sender, in: query, description: Needed only if several accounts have used the UETR., schema: {$ref: "#/components/schemas/Integer"}}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        "404": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelPayment
      summary: Void a payment that is unknown or not signed yet. It waits up to 9 s for the chain's decision, which may be settled.
      parameters:
        - {name: sender, in: query, required: true, description: The account that sends the void., schema: {$ref: "#/components/schemas/Integer"}}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payment-files:
    post:
      operationId: postPaymentFile
      summary: Pay every UETR of a file once. One invalid payment refuses the whole file.
      parameters:
        - {name: wait, in: query, description: The default is finalized., schema: {$ref: "#/components/schemas/Wait"}}
        - {name: require_funds, in: query, description: Refuse the file unless each sender's balance covers its new and its queued payments., schema: {type: boolean}}
        - {name: dry_run, in: query, description: Check the file and pay nothing., schema: {type: boolean}}
        - $ref: "#/components/parameters/Parties"
        - $ref: "#/components/parameters/EnvelopeElement"
        - {name: decimal_separator, in: query, schema: {type: string, enum: [point, comma]}}
        - {name: expected_total, in: query, description: "The sum of the file's amounts in major units, as in the file.", schema: {type: string, example: "1234.50"}}
        - {name: expected_count, in: query, description: The number of payments in the file., schema: {$ref: "#/components/schemas/Integer"}}
        - {name: settlement_time_zone, in: query, description: The IANA zone of the settlement dates. It replaces the gateway's flag., schema: {type: string}}
        - {name: allow_future_dates, in: query, schema: {type: boolean}}
        - {name: allow_past_dates, in: query, schema: {type: boolean}}
        - $ref: "#/components/parameters/ClearingSystem"
        - {name: ignore_column, in: query, description: CSV columns that do not affect the payments., schema: {type: array, items: {type: string}}}
      requestBody: {$ref: "#/components/requestBodies/PaymentFile"}
      responses:
        "200":
          description: A pacs.002.001.10 status report, or JSON for a dry run. PDNG with status=unverified in AddtlInf is final, and does not permit paying again.
          content:
            application/xml:
              schema: {type: string}
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {$ref: "#/components/schemas/FileSummary"}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/incoming:
    get:
      operationId: listCredits
      summary: Read the member's settled incoming payments in chain order. None can be omitted.
      parameters:
        - {name: cursor, in: query, description: The default is the start of the chain., schema: {$ref: "#/components/schemas/Cursor"}}
        - {name: limit, in: query, description: A page may be shorter or empty before the end., schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: wait, in: query, description: "At the end of the chain wait up to 25 s for a payment. Without it, an empty page waits up to 3 slots for is_current.", schema: {type: string, enum: [finalized]}}
        - {name: format, in: query, schema: {type: string, enum: [json, camt.054], default: json}}
        - {name: member, in: query, description: Needed only if the gateway serves a whole development network., schema: {$ref: "#/components/schemas/Integer"}}
      responses:
        "200":
          description: A page as JSON, or as camt.054.001.08 with its other fields as headers.
          headers:
            Puddlewick-Next-Cursor: {$ref: "#/components/headers/NextCursor"}
            Puddlewick-Is-Complete: {$ref: "#/components/headers/IsComplete"}
            Puddlewick-Is-Current: {$ref: "#/components/headers/IsCurrent"}
            Puddlewick-Finalized-Slot: {$ref: "#/components/headers/FinalizedSlot"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CreditPage"}
            application/xml:
              schema: {type: string}
        "204":
          description: An empty page, which camt.054 cannot represent.
          headers:
            Puddlewick-Next-Cursor: {$ref: "#/components/headers/NextCursor"}
            Puddlewick-Is-Complete: {$ref: "#/components/headers/IsComplete"}
            Puddlewick-Is-Current: {$ref: "#/components/headers/IsCurrent"}
            Puddlewick-Finalized-Slot: {$ref: "#/components/headers/FinalizedSlot"}
        default: {$ref: "#/components/responses/Error"}
  /v1/incoming/{uetr}:
    get:
      operationId: getIncomingPayments
      summary: List the finalized transfers to the member that have a UETR, one for each sending account.
      parameters:
        - $ref: "#/components/parameters/UETR"
      responses:
        "200":
          description: At least one transfer. Check its status, sender and amount.
          content:
            application/json:
              schema:
                type: object
                allOf: [{$ref: "#/components/schemas/Freshness"}]
                required: [data, is_complete, finalized_slot, finalized_position, finalized_time, is_current]
                properties:
                  data: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Payment"}}
                  is_complete: {type: boolean, description: False if the gateway cannot tell whether there are more. A sender may then have settled the UETR after a listed rejection.}
        "404": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/matches:
    post:
      operationId: matchMessage
      summary: Tell whether each transaction of a message from another bank has settled. It never pays.
      parameters:
        - $ref: "#/components/parameters/Parties"
        - $ref: "#/components/parameters/EnvelopeElement"
      requestBody: {$ref: "#/components/requestBodies/PaymentFile"}
      responses:
        "200":
          description: One answer for each transaction, in order.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {type: array, items: {$ref: "#/components/schemas/Match"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{index}:
    get:
      operationId: getAccount
      summary: The proved balance of an own account, its queued debits and its totals of the day.
      parameters:
        - {name: index, in: path, required: true, schema: {$ref: "#/components/schemas/Integer"}}
        - $ref: "#/components/parameters/WaitForCurrentProof"
      responses:
        "200":
          description: The account after the latest block that the gateway's node has finalized.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {$ref: "#/components/schemas/Account"}
        "404": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/position:
    get:
      operationId: getPosition
      summary: The sum of all own accounts, after one block.
      parameters:
        - $ref: "#/components/parameters/WaitForCurrentProof"
        - {name: member, in: query, description: Needed only if the gateway serves a whole development network., schema: {$ref: "#/components/schemas/Integer"}}
      responses:
        "200":
          description: The position. A transfer between own accounts is both a credit and a debit.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {$ref: "#/components/schemas/MemberPosition"}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipts/{uetr}:
    get:
      operationId: getReceipt
      summary: The receipt of an outgoing or incoming payment, for puddlewick receipt verify. It is 503 until the payment is final.
      parameters:
        - $ref: "#/components/parameters/UETR"
        - {name: sender, in: query, description: Needed only if several accounts have used the UETR., schema: {$ref: "#/components/schemas/Integer"}}
      responses:
        "200":
          description: The verified receipt. It may prove a rejection or an expiry.
          headers:
            Puddlewick-Transfer-Id: {required: true, schema: {type: string, pattern: "^0x[0-9a-f]{96}$"}}
            Puddlewick-Transfer-Status: {required: true, schema: {type: string, enum: [settled, rejected, expired]}}
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        "404": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/instant-payments:
    post:
      operationId: postInstantPayment
      summary: Ask the beneficiary's bank, and pay if it accepts. Repeat the request until the status is not PDNG.
      parameters:
        - $ref: "#/components/parameters/EnvelopeElement"
        - $ref: "#/components/parameters/ClearingSystem"
      requestBody:
        description: A pacs.008 in UTF-8 of at most 64 KiB, with one transaction, AccptncDtTm and no other time limit.
        required: true
        content:
          application/xml:
            schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/InstantOutcome"}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/incoming/{uetr}/returns/{number}:
    put:
      operationId: putReturn
      summary: Return all or part of an incoming payment. Repeat the request until the status is not PDNG.
      parameters:
        - $ref: "#/components/parameters/UETR"
        - {name: number, in: path, required: true, description: Counted from 1 for each payment. A rejected return uses up its number., schema: {type: integer, minimum: 1, maximum: 1000}}
        - {name: sender, in: query, required: true, description: The account that sent the original., schema: {$ref: "#/components/schemas/Integer"}}
        - $ref: "#/components/parameters/ClearingSystem"
      requestBody:
        description: A pacs.004 Document in UTF-8 of at most 64 KiB, with one transaction. Its time runs from CreDtTm.
        required: true
        content:
          application/xml:
            schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/InstantOutcome"}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/inbox:
    get:
      operationId: pollInbox
      summary: Wait up to 25 s for other banks' requests. An item is offered each second until it is answered or times out.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: member, in: query, description: Only the items for this member. Useful only if the gateway serves a whole development network., schema: {$ref: "#/components/schemas/Integer"}}
      responses:
        "200":
          description: The items, or none after 25 s. Poll every gateway, and again within 2 s.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {type: array, items: {$ref: "#/components/schemas/InboxItem"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/inbox/{id}:
    put:
      operationId: answerInboxItem
      summary: Answer an item at the gateway that offered it. Store a payment or return before accepting it. The first answer counts.
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Root"}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/InboxDecision"}
      responses:
        "204": {description: The item has an answer. That does not show that the payer will pay.}
        "404": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/instant-outcomes:
    post:
      operationId: getInstantOutcome
      summary: The outcome of a stored payment or return of the inbox, at any gateway. Credit only on ACSC, once for each transfer id.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/InboxItem"}
      responses:
        "200": {$ref: "#/components/responses/InstantOutcome"}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/messages:
    post:
      operationId: postMessage
      summary: Deliver a camt.056, camt.029, pacs.028 or pacs.002 to another member's inbox. It moves no money.
      parameters:
        - {name: member, in: query, required: true, description: The receiving member., schema: {$ref: "#/components/schemas/Integer"}}
        - {name: from_member, in: query, description: Needed only if the gateway serves a whole development network., schema: {$ref: "#/components/schemas/Integer"}}
      requestBody:
        description: A Document in UTF-8 of at most 64 KiB.
        required: true
        content:
          application/xml:
            schema: {type: string}
      responses:
        "204": {description: The other bank has answered the item. Without that in 7 s the status is 503.}
        default: {$ref: "#/components/responses/Error"}
  /v1/health:
    get:
      operationId: getHealth
      summary: Succeed if a node is ready and the outbox can send new payments, in protocol version 3 also in a stall.
      responses:
        "200":
          description: The gateway can take payments.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {$ref: "#/components/schemas/Health"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics.
      responses:
        "200":
          description: The text exposition format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    callerToken: {type: http, scheme: bearer, description: A token of the gateway's --caller-token-file. Without the operation's scope the status is 403.}
  parameters:
    EnvelopeElement:
      name: envelope_element
      in: query
      description: NAME or NAME=VALUE of each further element or attribute of the envelope, in addition to the gateway's flag.
      schema: {type: array, items: {type: string}}
    WaitForCurrentProof: {name: wait, in: query, description: "Wait for a proof that no later block was final when the request began, which takes up to a slot, or answer 503.", schema: {type: string, enum: [current]}}
    ClearingSystem: {name: clearing_system, in: query, description: Codes in ClrSys or ClrChanl that the bank routes to this network., schema: {type: array, items: {type: string}}}
    UETR: {name: uetr, in: path, required: true, schema: {$ref: "#/components/schemas/UETR"}}
    Parties: {name: parties, in: query, description: The elements that identify the accounts., schema: {type: string, enum: [agents, accounts]}}
  headers:
    NextCursor: {schema: {$ref: "#/components/schemas/Cursor"}}
    IsComplete: {schema: {type: boolean}}
    IsCurrent: {schema: {type: boolean}}
    FinalizedSlot: {schema: {$ref: "#/components/schemas/Integer"}}
  requestBodies:
    PaymentFile:
      description: pacs.008, pacs.009 or CSV, as in payment-files.md. The content decides the format.
      required: true
      content:
        application/xml:
          schema: {type: string}
        text/csv:
          schema: {type: string}
  responses:
    Payment:
      description: The payment. A rejected or expired one also has the HTTP status 200.
      content:
        application/json:
          schema:
            type: object
            required: [data]
            properties:
              data: {$ref: "#/components/schemas/Payment"}
    InstantOutcome:
      description: A pacs.002.001.10, within 9 s. The headers repeat its result. PDNG with status=unverified in AddtlInf is final.
      headers:
        Puddlewick-Status: {required: true, description: TxSts., schema: {type: string, enum: [ACSC, RJCT, PDNG]}}
        Puddlewick-Is-Final: {required: true, schema: {type: boolean}}
        Puddlewick-Reason: {description: The ISO 20022 reason code of RJCT., schema: {type: string}}
        Puddlewick-Transfer-Id: {description: The settled transfer of ACSC., schema: {type: string, pattern: "^0x[0-9a-f]{96}$"}}
      content:
        application/xml:
          schema: {type: string}
    Error:
      description: An error. 429 and 503 have Retry-After.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    Integer: {type: string, pattern: "^(0|[1-9][0-9]{0,19})$", example: "1250"}
    Root: {type: string, pattern: "^0x[0-9a-f]{64}$"}
    UETR: {type: string, format: uuid}
    Cursor: {type: string, pattern: "^[0-9]+-[0-9]+(-[0-9a-f]{16})?$", description: A position on the chain. It is valid at every gateway of this network. One of another network gives 400.}
    Wait: {type: string, enum: [acknowledged, included, finalized]}
    Order:
      type: object
      additionalProperties: false
      required: [sender, recipient, amount]
      description: >-
        Two account indices and a positive amount. After expiry_slot the payment expires; a known UETR keeps its first one,
        and until it is final an earlier one gives 503. The 2^62 slots from 2^63 on are reserved, and give 400.
      properties:
        sender: {$ref: "#/components/schemas/Integer"}
        recipient: {$ref: "#/components/schemas/Integer"}
        amount: {$ref: "#/components/schemas/Integer"}
        expiry_slot: {$ref: "#/components/schemas/Integer"}
    Payment:
      type: object
      required: [uetr, sender, recipient, amount, status, finalized, block_slot]
      properties:
        uetr: {$ref: "#/components/schemas/UETR"}
        sender: {$ref: "#/components/schemas/Integer"}
        recipient: {$ref: "#/components/schemas/Integer"}
        amount: {$ref: "#/components/schemas/Integer"}
        id: {type: string, pattern: "^0x[0-9a-f]{96}$", description: The transfer's id. It may change until it is finalized.}
        status: {type: string, enum: [pending, included, settled, rejected, expired], description: The last three are final and proved.}
        finalized: {type: boolean}
        reason: {type: string, description: "Why it was rejected, such as insufficient_funds or blocked."}
        block_slot: {type: string, nullable: true, pattern: "^[0-9]+$"}
        block_position: {$ref: "#/components/schemas/Integer"}
        block_root: {$ref: "#/components/schemas/Root"}
        index: {$ref: "#/components/schemas/Integer"}
        time: {type: string, format: date-time, description: The start of the block's slot.}
    Freshness:
      type: object
      description: The finalized block up to which the answer holds.
      properties:
        finalized_slot: {$ref: "#/components/schemas/Integer"}
        finalized_position: {$ref: "#/components/schemas/Integer"}
        finalized_time: {type: string, format: date-time, description: The start of finalized_slot.}
        complete_until: {type: string, format: date-time, description: The answer is proved to have every block that became final before this time.}
        is_current: {type: boolean, description: "No later block was final when the request began, by the gateway's clock. Otherwise the answer may be old."}
    Credit:
      allOf:
        - $ref: "#/components/schemas/Payment"
        - type: object
          required: [cursor]
          properties:
            cursor: {$ref: "#/components/schemas/Cursor"}
    CreditPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Freshness"}]
      required: [data, next_cursor, is_complete, finalized_slot, finalized_position, finalized_time, is_current]
      properties:
        data: {type: array, items: {$ref: "#/components/schemas/Credit"}}
        next_cursor: {$ref: "#/components/schemas/Cursor"}
        is_complete: {type: boolean, description: "The page reaches finalized_position, which is at most 8 slots old."}
    Match:
      type: object
      description: not_found has the fields of Freshness.
      allOf: [{$ref: "#/components/schemas/Freshness"}]
      required: [match, uetr]
      properties:
        match:
          type: string
          enum: [settled, not_found, mismatch, rejected, duplicate, unverified]
          description: Only settled permits crediting the customer, once for each payment id.
        uetr: {$ref: "#/components/schemas/UETR"}
        instruction_id: {type: string}
        end_to_end_id: {type: string}
        transaction_id: {type: string}
        payment: {$ref: "#/components/schemas/Payment"}
    InboxItem:
      type: object
      additionalProperties: false
      required: [id, type, member, to_member, message]
      description: pacs.008 and pacs.004 have uetr, sender, recipient, amount and expiry_slot. pacs.004 also has original_uetr and number.
      properties:
        id: {$ref: "#/components/schemas/Root"}
        type: {type: string, enum: [pacs.008, pacs.004, camt.056, camt.029, pacs.028, pacs.002]}
        member: {$ref: "#/components/schemas/Integer"}
        to_member: {$ref: "#/components/schemas/Integer"}
        uetr: {$ref: "#/components/schemas/UETR"}
        sender: {$ref: "#/components/schemas/Integer"}
        recipient: {$ref: "#/components/schemas/Integer"}
        amount: {$ref: "#/components/schemas/Integer"}
        expiry_slot: {$ref: "#/components/schemas/Integer"}
        original_uetr: {$ref: "#/components/schemas/UETR"}
        number: {$ref: "#/components/schemas/Integer"}
        message: {type: string, description: "The XML, as the other member's bank wrote it. It is untrusted."}
    InboxDecision:
      type: object
      additionalProperties: false
      required: [decision]
      properties:
        decision: {type: string, enum: [accept, refuse]}
        reason: {type: string, pattern: "^[A-Z0-9]{4}$", description: "Required with refuse: an ISO 20022 status reason, such as AC04."}
    FileSummary:
      type: object
      required: [payments, new, late, total]
      description: late counts the new payments that are past their time limit.
      properties:
        payments: {$ref: "#/components/schemas/Integer"}
        new: {$ref: "#/components/schemas/Integer"}
        late: {$ref: "#/components/schemas/Integer"}
        total: {$ref: "#/components/schemas/Integer"}
    Position:
      type: object
      allOf: [{$ref: "#/components/schemas/Freshness"}]
      required: [balance, queued_debits, queued_payments, today, finalized_slot, finalized_position, finalized_time, is_current]
      description: queued_debits sums this gateway's payments without a final result. One that has just settled may be counted there too.
      properties:
        balance: {$ref: "#/components/schemas/Integer"}
        queued_debits: {$ref: "#/components/schemas/Integer"}
        queued_payments: {$ref: "#/components/schemas/Integer"}
        today:
          type: object
          nullable: true
          description: The date of finalized_slot, in --settlement-time-zone or UTC. Null while the gateway has not read all blocks of that day.
          required: [date, credits, debits, credit_count, debit_count]
          properties:
            date: {type: string, format: date}
            credits: {$ref: "#/components/schemas/Integer"}
            debits: {$ref: "#/components/schemas/Integer"}
            credit_count: {$ref: "#/components/schemas/Integer"}
            debit_count: {$ref: "#/components/schemas/Integer"}
    Account:
      allOf:
        - $ref: "#/components/schemas/Position"
        - type: object
          required: [index, member, is_debit_blocked, is_credit_blocked]
          properties:
            index: {$ref: "#/components/schemas/Integer"}
            member: {$ref: "#/components/schemas/Integer"}
            is_debit_blocked: {type: boolean, description: The ledger rejects its payments as blocked.}
            is_credit_blocked: {type: boolean, description: The ledger rejects payments to it as blocked.}
    MemberPosition:
      allOf:
        - $ref: "#/components/schemas/Position"
        - type: object
          required: [member, accounts]
          properties:
            member: {$ref: "#/components/schemas/Integer"}
            accounts: {$ref: "#/components/schemas/Integer"}
    Health:
      type: object
      required: [genesis_root, finalized_slot, finality_lag_slots, queued_payments]
      properties:
        genesis_root: {$ref: "#/components/schemas/Root"}
        finalized_slot: {$ref: "#/components/schemas/Integer"}
        finality_lag_slots: {$ref: "#/components/schemas/Integer"}
        queued_payments: {$ref: "#/components/schemas/Integer"}
    Error:
      type: object
      description: payment_not_found has the fields of Freshness.
      allOf: [{$ref: "#/components/schemas/Freshness"}]
      required: [code, error, message]
      properties:
        code: {type: integer, description: The HTTP status.}
        error:
          type: string
          enum: [malformed_request, invalid_payment, unauthorized, forbidden, policy_violation, not_found, payment_not_found, method_not_allowed,
                 uetr_conflict, return_out_of_order, upgrade_required, history_unavailable, request_too_large, rate_limited, internal_error, unavailable]
        message: {type: string}
