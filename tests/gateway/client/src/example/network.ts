// A temporary devnet, with one gateway for each example bank.
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

import { Gateways } from "../gateways.js";

export class Network {
  private readonly directory = mkdtempSync(join(tmpdir(), "puddlewick-example-"));
  private readonly devnetPath = join(this.directory, "devnet");
  private readonly mappingPath = join(this.directory, "mapping.csv");
  private readonly gatewayProcesses: ChildProcess[] = [];
  private devnetStart: Promise<unknown> | undefined;

  constructor(private readonly programPath: string) {}

  /** Member i owns account i, which has the BIC bics[i] and 1,000,000.00. */
  async startDevnet(bics: string[], signal: AbortSignal): Promise<void> {
    writeFileSync(this.mappingPath, ["identifier,account", ...bics.map((bic, account) => `${bic},${account}`), ""].join("\n"));
    const sizes = ["--nodes", "4", "--members", "4", "--accounts", "4", "--validators", "16", "--initial-balance", "100000000"];
    this.devnetStart = this.runCommand("devnet", "up", "--dir", this.devnetPath, "--detach", "--slot-duration", "1s", ...sizes);
    await this.devnetStart;
    // The first payment's 7 s must not begin before the chain does.
    const transfer = ["transfer", "send", "--devnet", this.devnetPath, "--from", "2", "--to", "3", "--amount", "1", "--wait", "finalized"];
    await promisify(execFile)(this.programPath, transfer, { signal });
  }

  /** Returns once the gateway listens. With --devnet, gateways issue their own credentials and find each other. */
  async startGateway(member: number): Promise<Gateways> {
    const [token, tokenPath] = [randomBytes(32).toString("hex"), join(this.directory, `${member}.token`)];
    writeFileSync(tokenPath, `${token} read,pay,receive\n`, { mode: 0o600 });
    const files = ["--outbox", join(this.directory, `${member}.outbox`), "--mapping", this.mappingPath, "--caller-token-file", tokenPath];
    const gateway = spawn(this.programPath, ["gateway", "--devnet", this.devnetPath, "--member", String(member), "--listen", "127.0.0.1:0", ...files]);
    this.gatewayProcesses.push(gateway);
    let log = "";
    for await (const line of createInterface(gateway.stderr)) {
      log += `${line}\n`;
      const address = /msg=listening address=(\S+)/.exec(line)?.[1];
      if (address !== undefined) {
        gateway.stderr.resume();
        return new Gateways([`http://${address}`], token);
      }
    }
    throw new Error(`the gateway of member=${member} has exited:\n${log}`);
  }

  /** Ends every process, and deletes the directory. */
  async stopProcesses(): Promise<void> {
    await Promise.all(this.gatewayProcesses.filter((gateway) => gateway.kill()).map((gateway) => once(gateway, "exit")));
    await Promise.allSettled([this.devnetStart]);
    await this.runCommand("devnet", "down", "--dir", this.devnetPath).catch(console.error);
    rmSync(this.directory, { recursive: true });
  }

  private runCommand(...words: string[]): Promise<unknown> {
    return promisify(execFile)(this.programPath, words);
  }
}
