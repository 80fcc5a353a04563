// A bank's client for several gateways. Its types are generated from the OpenAPI file.
import { setTimeout as sleep } from "node:timers/promises";

import createClient, { type Client } from "openapi-fetch";

import type { components, paths } from "./schema.js";

export type Schemas = components["schemas"];

interface Answer<Data> {
  data?: Data;
  error?: Schemas["Error"];
  response: Response;
}

/** The final result of an instant payment or a return. */
export type Outcome = { status: "ACSC"; transferId: string } | { status: "RJCT"; reason: string } | { status: "unverified" };

const retryDelayMs = 100;
const xmlRequest = { headers: { "Content-Type": "application/xml" }, bodySerializer: (body: string): string => body };

/** Throws if repeating the request cannot help. answer is undefined after a connection error. */
function checkRetryable(answer: Answer<unknown> | undefined): void {
  if (answer !== undefined && answer.response.status < 500 && answer.response.status !== 429) {
    throw new Error(`the gateway refused the request: ${JSON.stringify(answer.error)}`);
  }
}

export class Gateways {
  /** The number of requests that were repeated at the next gateway. */
  failoverCount = 0;
  private readonly clients: Client<paths>[];
  private currentIndex = 0;

  constructor(urls: string[], token: string) {
    this.clients = urls.map((baseUrl) => createClient<paths>({ baseUrl, headers: { Authorization: `Bearer ${token}` } }));
  }

  /** Returns the final result. */
  async sendPayment(uetr: string, order: Schemas["Order"]): Promise<Schemas["Payment"]> {
    const params = { path: { uetr }, query: { wait: "finalized" } } as const;
    const body = await this.callWithFailover((client) => client.PUT("/v1/payments/{uetr}", { params, body: order }));
    return body.data;
  }

  /** Returns the pacs.002 with the final results. */
  sendMessage(message: string): Promise<string> {
    return this.callWithFailover((client) => client.POST("/v1/payment-files", { ...xmlRequest, body: message, parseAs: "text" }));
  }

  async matchMessage(message: string): Promise<Schemas["Match"][]> {
    const body = await this.callWithFailover((client) => client.POST("/v1/matches", { ...xmlRequest, body: message }));
    return body.data;
  }

  /** Yields the credits from cursor to the end of the finalized chain. */
  async *readCredits(cursor: string, limit: number): AsyncGenerator<Schemas["Credit"]> {
    for (let isComplete = false; !isComplete; ) {
      const params = { query: { cursor, limit } };
      const page = await this.callWithFailover((client) => client.GET("/v1/incoming", { params }));
      if (typeof page === "string") {
        throw new Error("the page is camt.054, expected JSON");
      }
      yield* page.data;
      cursor = page.next_cursor;
      isComplete = page.is_complete;
    }
  }

  async getAccount(index: string): Promise<Schemas["Account"]> {
    const body = await this.callWithFailover((client) => client.GET("/v1/accounts/{index}", { params: { path: { index } } }));
    return body.data;
  }

  sendInstantPayment(message: string): Promise<Outcome> {
    return this.waitForOutcome((client) => client.POST("/v1/instant-payments", { ...xmlRequest, body: message, parseAs: "text" }));
  }

  /** uetr and sender are the original payment's. number counts its returns from 1. */
  sendReturn(uetr: string, sender: string, number: number, message: string): Promise<Outcome> {
    const params = { path: { uetr, number }, query: { sender } };
    return this.waitForOutcome((client) => client.PUT("/v1/incoming/{uetr}/returns/{number}", { ...xmlRequest, params, body: message, parseAs: "text" }));
  }

  getIncomingOutcome(item: Schemas["InboxItem"]): Promise<Outcome> {
    return this.waitForOutcome((client) => client.POST("/v1/instant-outcomes", { body: item, parseAs: "text" }));
  }

  /** Polls every gateway until signal aborts, and answers each item where it was offered. decide may get an item several times. */
  async serveInboxes(decide: (item: Schemas["InboxItem"]) => Schemas["InboxDecision"], signal: AbortSignal): Promise<void> {
    const serveInbox = async (client: Client<paths>): Promise<void> => {
      while (!signal.aborted) {
        const answer = await client.GET("/v1/inbox", { signal }).catch((): undefined => undefined); // A connection error.
        if (answer?.data === undefined) {
          checkRetryable(answer);
          await sleep(retryDelayMs);
        }
        for (const item of answer?.data?.data ?? []) {
          // An item whose answer is lost is offered again.
          client.PUT("/v1/inbox/{id}", { params: { path: { id: item.id } }, body: decide(item) }).catch((): undefined => undefined);
        }
      }
    };
    await Promise.all(this.clients.map(serveInbox));
  }

  /** Repeats a request while its pacs.002 is PDNG. The headers repeat that message's result. */
  private async waitForOutcome(send: (client: Client<paths>) => Promise<Answer<string>>): Promise<Outcome> {
    for (;;) {
      const headers = await this.callWithFailover(async (client): Promise<Answer<Headers>> => {
        const answer = await send(client);
        return { ...answer, data: answer.response.ok ? answer.response.headers : undefined };
      });
      const [status, transferId] = [headers.get("Puddlewick-Status"), headers.get("Puddlewick-Transfer-Id")];
      if (status === "ACSC" && transferId !== null) {
        return { status, transferId };
      }
      if (status === "RJCT") {
        return { status, reason: headers.get("Puddlewick-Reason") ?? "" };
      }
      if (headers.get("Puddlewick-Is-Final") === "true") {
        return { status: "unverified" };
      }
    }
  }

  /** Every request is idempotent, so one without an answer is repeated unchanged. */
  private async callWithFailover<Data>(send: (client: Client<paths>) => Promise<Answer<Data>>): Promise<Data> {
    for (;;) {
      const index = this.currentIndex;
      const client = this.clients[index];
      if (client === undefined) {
        throw new Error("no gateway URL, expected at least one");
      }
      const answer = await send(client).catch((): undefined => undefined); // A connection error.
      if (answer?.data !== undefined) {
        return answer.data;
      }
      checkRetryable(answer);
      this.failoverCount++;
      this.currentIndex = (index + 1) % this.clients.length;
      await sleep(retryDelayMs);
    }
  }
}
