// The ISO 20022 messages of the example banks. The library escapes their text.
import { randomUUID } from "node:crypto";

import XMLBuilder from "fast-xml-builder";
import { XMLParser } from "fast-xml-parser";

export interface Party {
  name: string;
  iban: string;
  bic: string;
}

const builder = new XMLBuilder({ ignoreAttributes: false, format: true });
const parser = new XMLParser({ removeNSPrefix: true, parseTagValue: false });

/** Returns minor units as major units. A devnet's currency has two decimal places. */
export function formatAmount(minorUnits: bigint): string {
  return `${String(minorUnits / 100n)}.${String(minorUnits % 100n).padStart(2, "0")}`;
}

/** An identifier has at most 35 characters. */
function generateIdentifier(): string {
  return randomUUID().replaceAll("-", "");
}

function buildMoney(minorUnits: bigint): object {
  return { "@_Ccy": "EUR", "#text": formatAmount(minorUnits) };
}

function buildDocument(version: string, rootName: string, createdAt: string, content: object): string {
  const GrpHdr = { MsgId: generateIdentifier(), CreDtTm: createdAt, NbOfTxs: 1, SttlmInf: { SttlmMtd: "CLRG" } };
  return builder.build({ Document: { "@_xmlns": `urn:iso:std:iso:20022:tech:xsd:${version}`, [rootName]: { GrpHdr, ...content } } });
}

/** Returns a pacs.008 whose timeout starts now. */
export function buildPayment(uetr: string, debtor: Party, creditor: Party, amount: bigint): string {
  const now = new Date().toISOString();
  return buildDocument("pacs.008.001.08", "FIToFICstmrCdtTrf", now, {
    CdtTrfTxInf: {
      PmtId: { EndToEndId: generateIdentifier(), UETR: uetr },
      IntrBkSttlmAmt: buildMoney(amount),
      AccptncDtTm: now,
      ChrgBr: "SLEV",
      Dbtr: { Nm: debtor.name },
      DbtrAcct: { Id: { IBAN: debtor.iban } },
      DbtrAgt: { FinInstnId: { BICFI: debtor.bic } },
      CdtrAgt: { FinInstnId: { BICFI: creditor.bic } },
      Cdtr: { Nm: creditor.name },
      CdtrAcct: { Id: { IBAN: creditor.iban } },
    },
  });
}

/** Returns a pacs.004 whose timeout starts now. MD06 is a refund that the customer has requested. */
export function buildReturn(originalUetr: string, amount: bigint): string {
  return buildDocument("pacs.004.001.09", "PmtRtr", new Date().toISOString(), {
    TxInf: { RtrId: generateIdentifier(), OrgnlUETR: originalUetr, RtrdIntrBkSttlmAmt: buildMoney(amount), RtrRsnInf: { Rsn: { Cd: "MD06" } } },
  });
}

/** Returns the creditor's IBAN in another bank's pacs.008, or undefined if it has none that can be read. */
export function readCreditorIban(message: string): string | undefined {
  let element: unknown;
  try {
    element = parser.parse(message);
  } catch {
    return undefined;
  }
  for (const name of ["Document", "FIToFICstmrCdtTrf", "CdtTrfTxInf", "CdtrAcct", "Id", "IBAN"]) {
    element = (element as Record<string, unknown> | undefined)?.[name];
  }
  return typeof element === "string" ? element : undefined;
}
