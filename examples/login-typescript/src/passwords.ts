import { randomBytes, scrypt, timingSafeEqual } from "node:crypto";
import { promisify } from "node:util";

const SALT_BYTES = 16;
const HASH_BYTES = 32;
/** Each hash takes five passes over 16 MiB. Only the test sets SCRYPT_N. */
const COST = { N: Number(process.env.SCRYPT_N ?? 2 ** 14), r: 8, p: 5 };

const deriveKey = promisify<string, Buffer, number, object, Buffer>(scrypt);

/** Returns a random salt and the hash, in base64. */
export async function hashPassword(password: string): Promise<string> {
  const salt = randomBytes(SALT_BYTES);
  return Buffer.concat([salt, await deriveKey(password, salt, HASH_BYTES, COST)]).toString("base64");
}

/** Takes as long without `storedHash`, so that the time does not show whether an account exists. */
export async function verifyPassword(password: string, storedHash: string | undefined): Promise<boolean> {
  const stored = storedHash === undefined ? randomBytes(SALT_BYTES + HASH_BYTES) : Buffer.from(storedHash, "base64");
  const hash = await deriveKey(password, stored.subarray(0, SALT_BYTES), HASH_BYTES, COST);
  return timingSafeEqual(hash, stored.subarray(SALT_BYTES));
}
