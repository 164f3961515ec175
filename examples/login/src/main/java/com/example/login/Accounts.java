package com.example.login;

import io.lineal.client.ReadOptions;
import io.lineal.client.Session;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import java.util.Map;

/** The account operations of one user's session. An account is the record {@code user:NAME}. */
record Accounts(Session session) {
  private static final String PASSWORD_HASH = "password_hash";
  private static final String PRIVACY = "privacy";

  /** If two sites race for {@code name}, the condition fails at all but one. */
  void createAccount(String name, String password) {
    Map<String, String> fields =
        Map.of(PASSWORD_HASH, Passwords.hashPassword(password), PRIVACY, "public");
    session.write(createKey(name), Write.replace(fields).ifAbsent());
  }

  /**
   * Returns the account if {@code password} is current. It names {@code LATEST}, so that a password
   * that another device has changed fails at once, even if an operator lowers the default.
   */
  VersionedRecord authenticateUser(String name, String password) {
    VersionedRecord account =
        session.get(createKey(name), ReadOptions.LATEST.withFields(PASSWORD_HASH));
    String hash = account.getString(PASSWORD_HASH);
    if (hash == null || !Passwords.verifyPassword(password, hash)) {
      throw new HttpException(403, "wrong name or password");
    }
    return account;
  }

  void changePassword(VersionedRecord account, String newPassword) {
    updateField(account, PASSWORD_HASH, Passwords.hashPassword(newPassword));
  }

  void changePrivacy(VersionedRecord account, String privacy) {
    updateField(account, PRIVACY, privacy);
  }

  /** Names no level, so the read is {@code LATEST} whatever the cookie lists. */
  String getPrivacy(String name) {
    String privacy =
        session.get(createKey(name), ReadOptions.DEFAULT.withFields(PRIVACY)).getString(PRIVACY);
    if (privacy == null) {
      throw new HttpException(404, "no such user");
    }
    return privacy;
  }

  /** The condition fails if the account has changed since its password was checked. */
  private void updateField(VersionedRecord account, String field, String value) {
    session.write(
        account.getKey(), Write.update(Map.of(field, value)).ifVersion(account.getVersion()));
  }

  private static String createKey(String name) {
    return "user:" + name;
  }
}
