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

const retryDelayMs = 100;
const xmlRequest = { headers: { "Content-Type": "application/xml" }, bodySerializer: (body: string): string => body };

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
      if (answer !== undefined && answer.response.status < 500 && answer.response.status !== 429) {
        throw new Error(`the gateway refused the request: ${JSON.stringify(answer.error)}`);
      }
      this.failoverCount++;
      this.currentIndex = (index + 1) % this.clients.length;
      await sleep(retryDelayMs);
    }
  }
}
