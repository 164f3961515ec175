package io.lineal.store;

import io.lineal.core.spi.RecordStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the contract with a cache that is smaller than the data, and with one that is larger. */
@ParameterizedClass
@ValueSource(longs = {1 << 20, 64 << 20})
final class CachedStoreContractTest extends RecordStoreContract {
  private final StoreFixture fixture;

  CachedStoreContractTest(long cacheBytes, @TempDir Path dataDirectory) throws IOException {
    fixture = new StoreFixture(dataDirectory, cacheBytes);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Override
  protected RecordStore openStore() throws IOException {
    return fixture.open().store();
  }

  @Override
  protected void runUntil(BooleanSupplier condition) {
    fixture.runUntil(condition);
  }
}
