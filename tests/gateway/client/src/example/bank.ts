// A bank's side of instant payments. The maps stand for its database: a real bank commits each change before the next request.
import { randomUUID } from "node:crypto";

import type { Gateways, Outcome, Schemas } from "../gateways.js";
import { buildPayment, buildReturn, formatAmount, type Party, readCreditorIban } from "./messages.js";

export interface Customer extends Party {
  /** In minor units. */
  balance: bigint;
  isClosed: boolean;
}

interface CreditedPayment {
  customer: Customer;
  sender: string;
  returnCount: number;
}

export class Bank {
  private readonly debtorByUetr = new Map<string, Customer>();
  private readonly creditedByUetr = new Map<string, CreditedPayment>();
  /** The accepted items by id, each with the task that waits for its outcome. */
  private readonly acceptedItems = new Map<string, Promise<void>>();
  /** The unique constraint that makes each credit happen once. */
  private readonly creditedTransferIds = new Set<string>();

  constructor(
    readonly name: string,
    readonly gateways: Gateways,
    private readonly customers: Customer[],
  ) {}

  /** Answers other banks until signal aborts. */
  serveRequests(signal: AbortSignal): Promise<void> {
    return this.gateways.serveInboxes((item) => this.decideItem(item), signal);
  }

  async waitForAcceptedItems(): Promise<void> {
    await Promise.all(this.acceptedItems.values());
  }

  /** Returns the payment's UETR once its outcome is final. */
  async sendPayment(debtor: Customer, creditor: Party, amount: bigint): Promise<string> {
    const uetr = randomUUID();
    const message = buildPayment(uetr, debtor, creditor, amount);
    this.debtorByUetr.set(uetr, debtor);
    await this.debitCustomer(debtor, amount, `payment to ${creditor.name}`, () => this.gateways.sendInstantPayment(message));
    return uetr;
  }

  /** Returns part or all of a payment that this bank has credited. */
  async sendReturn(uetr: string, amount: bigint): Promise<void> {
    const original = this.creditedByUetr.get(uetr);
    if (original === undefined) {
      throw new Error(`uetr=${uetr} was not credited, expected an incoming payment`);
    }
    const [number, message] = [++original.returnCount, buildReturn(uetr, amount)];
    await this.debitCustomer(original.customer, amount, `return ${number}`, () => this.gateways.sendReturn(uetr, original.sender, number, message));
  }

  /** Only RJCT reverses the debit. After an error or a timeout the payment may still settle. */
  private async debitCustomer(customer: Customer, amount: bigint, description: string, send: () => Promise<Outcome>): Promise<void> {
    if (amount > customer.balance) {
      throw new Error(`amount=${formatAmount(amount)}, expected at most the balance of ${customer.name}`);
    }
    customer.balance -= amount;
    const startedAtMs = Date.now();
    const outcome = await send();
    if (outcome.status === "RJCT") {
      customer.balance += amount;
    }
    const result = outcome.status === "RJCT" ? `RJCT ${outcome.reason}` : outcome.status;
    this.logEvent(`${description} of ${formatAmount(amount)}: ${result} after ${Date.now() - startedAtMs} ms`);
  }

  private decideItem(item: Schemas["InboxItem"]): Schemas["InboxDecision"] {
    if (item.type !== "pacs.008" && item.type !== "pacs.004") {
      this.logEvent(`received a ${item.type} from member ${item.member}`); // A recall or a status request is for the bank's staff.
      return { decision: "accept" };
    }
    if (this.acceptedItems.has(item.id)) {
      return { decision: "accept" };
    }
    const customer = this.findBeneficiary(item);
    if (customer === undefined || customer.isClosed) {
      const reason = customer === undefined ? "AC01" : "AC04";
      this.logEvent(`refuses a ${item.type} with ${reason}: the account is ${customer === undefined ? "unknown" : "closed"}`);
      return { decision: "refuse", reason };
    }
    this.acceptedItems.set(item.id, this.creditIfSettled(item, customer));
    return { decision: "accept" };
  }

  private findBeneficiary(item: Schemas["InboxItem"]): Customer | undefined {
    if (item.original_uetr !== undefined) {
      return this.debtorByUetr.get(item.original_uetr);
    }
    const iban = readCreditorIban(item.message);
    return this.customers.find((customer) => customer.iban === iban);
  }

  /** An acceptance moves no money. Only ACSC from the bank's own gateway permits a credit. */
  private async creditIfSettled(item: Schemas["InboxItem"], customer: Customer): Promise<void> {
    const { uetr, sender, amount } = item;
    const outcome = await this.gateways.getIncomingOutcome(item).catch((error: unknown) => ({ status: String(error), transferId: undefined }));
    const transferId = "transferId" in outcome ? outcome.transferId : undefined;
    if (transferId === undefined || uetr === undefined || sender === undefined || amount === undefined) {
      this.logEvent(`credits nothing for item ${item.id}: ${outcome.status}`);
      return;
    }
    if (!this.creditedTransferIds.has(transferId)) {
      this.creditedTransferIds.add(transferId);
      customer.balance += BigInt(amount);
      this.creditedByUetr.set(uetr, { customer, sender, returnCount: 0 });
      this.logEvent(`credits ${formatAmount(BigInt(amount))} to ${customer.name}`);
    }
  }

  private logEvent(text: string): void {
    console.log(`  ${this.name}: ${text}`);
  }
}
