import { randomUUID } from "node:crypto";
import type { LinealClient, LinealRecord, Modification } from "@lineal/client";
import { hashPassword, verifyPassword } from "./passwords.js";

export class AuthenticationError extends Error {
  constructor() {
    super("wrong e-mail or password");
  }
}

/** Aliases are compared byte for byte, so the service decides which spellings are equal. */
function createAlias(kind: "email" | "name", value: string): string {
  return `${kind}:${value.trim().normalize("NFKC").toLowerCase()}`;
}

/** One record for each account, whose aliases make the e-mail and the user name unique. */
export class Accounts {
  readonly #client: LinealClient;

  constructor(client: LinealClient) {
    this.#client = client;
  }

  /** Throws an `AliasTakenError` if another account has `email` or `name`. */
  async createAccount(email: string, name: string, password: string): Promise<{ id: string }> {
    const id = `user:${randomUUID()}`;
    const aliases = [createAlias("email", email), createAlias("name", name)];
    await this.#client.put(id, { email, name, password_hash: await hashPassword(password) }, { aliases });
    return { id };
  }

  async logIn(email: string, password: string): Promise<{ id: string; name: string | undefined }> {
    const account = await this.#authenticateAccount(email, password);
    return { id: account.key, name: account.fields.name };
  }

  /** Throws an `AliasTakenError` if another account has `newEmail`. */
  async changeEmail(email: string, password: string, newEmail: string): Promise<void> {
    const [oldAlias, newAlias] = [createAlias("email", email), createAlias("email", newEmail)];
    await this.#changeAccount(await this.#authenticateAccount(email, password), {
      fields: { email: newEmail },
      addAliases: [newAlias],
      removeAliases: oldAlias === newAlias ? [] : [oldAlias],
    });
  }

  async changePassword(email: string, password: string, newPassword: string): Promise<void> {
    const account = await this.#authenticateAccount(email, password);
    await this.#changeAccount(account, { fields: { password_hash: await hashPassword(newPassword) } });
  }

  /** Frees the e-mail and the user name too. */
  async deleteAccount(email: string, password: string): Promise<void> {
    await this.#changeAccount(await this.#authenticateAccount(email, password), "delete");
  }

  /** Names the level `latest`, so that it sees a change from another device whatever the cluster's default is. */
  async #authenticateAccount(email: string, password: string): Promise<LinealRecord> {
    const account = await this.#client.getByAlias(createAlias("email", email), { consistency: "latest" });
    if (!(await verifyPassword(password, account?.fields.password_hash)) || account === undefined) {
      throw new AuthenticationError();
    }
    return account;
  }

  /** Applies `change` only while the credentials that were checked are still the account's. */
  async #changeAccount(account: LinealRecord, change: Modification): Promise<void> {
    await this.#client.modify(account.key, (current) => {
      if (["email", "password_hash"].some((name) => current?.fields[name] !== account.fields[name])) {
        throw new AuthenticationError();
      }
      return change;
    });
  }
}
