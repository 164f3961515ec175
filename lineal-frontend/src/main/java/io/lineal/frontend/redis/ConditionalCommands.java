package io.lineal.frontend.redis;

import static io.lineal.frontend.redis.CommandTable.Keys.FIRST;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/** {@code HSETNX} and {@code HINCRBY}: a {@code LATEST} read, then a write on that version. */
final class ConditionalCommands {
  /** The value to store, or null to leave the record unchanged, and the command's reply. */
  private record Outcome(byte @Nullable [] value, Reply reply) {}

  @FunctionalInterface
  private interface FieldUpdate {
    Outcome apply(byte @Nullable [] currentValue);
  }

  private final RecordService records;

  /** Serializes all of the node's connections, which would otherwise fail each other's writes. */
  private final KeyedQueue queue = new KeyedQueue(ForkJoinPool.commonPool());

  ConditionalCommands(RecordService records) {
    this.records = records;
  }

  void addTo(CommandTable table) {
    table.addWrite("HSETNX", 4, FIRST, this::setIfAbsent);
    table.addWrite("HINCRBY", 4, FIRST, this::incrementField);
  }

  private CompletableFuture<Reply> setIfAbsent(Call call) {
    return updateField(
        call,
        current ->
            current == null
                ? new Outcome(call.getBytes(3), Reply.integer(1))
                : new Outcome(null, Reply.integer(0)));
  }

  private CompletableFuture<Reply> incrementField(Call call) {
    long increment = call.getInteger(3);
    return updateField(
        call,
        current -> {
          long value =
              current == null ? 0 : Call.parseInteger(current, "hash value is not an integer");
          try {
            long sum = Math.addExact(value, increment);
            return new Outcome(Long.toString(sum).getBytes(US_ASCII), Reply.integer(sum));
          } catch (ArithmeticException _) {
            return new Outcome(null, Reply.error("ERR increment or decrement would overflow"));
          }
        });
  }

  private CompletableFuture<Reply> updateField(Call call, FieldUpdate update) {
    long deadlineNanos = DeadlineClock.SYSTEM.getNanos() + Limits.DEFAULT_TIMEOUT.toNanos();
    return queue.submit(call.keys(), () -> attemptUpdate(call, update, deadlineNanos));
  }

  /** T3: a failed condition is definite, so another attempt cannot apply the update twice. */
  private CompletableFuture<Reply> attemptUpdate(
      Call call, FieldUpdate update, long deadlineNanos) {
    if (DeadlineClock.SYSTEM.getNanos() - deadlineNanos > 0) {
      return completedFuture(
          new Reply.Refusal("TRYAGAIN the timeout expired while other clients wrote the record"));
    }
    return records
        .read(call.caller(), call.getKey(), ReadOptions.LATEST, null)
        .thenCompose(record -> writeField(call, record, update))
        .exceptionallyCompose(
            failure ->
                LinealException.unwrap(failure) instanceof ConditionFailedException
                    ? attemptUpdate(call, update, deadlineNanos)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Reply> writeField(
      Call call, VersionedRecord record, FieldUpdate update) {
    byte[] name = call.getBytes(2);
    Outcome outcome = update.apply(record.getBytes(name));
    byte[] value = outcome.value();
    if (value == null) {
      return completedFuture(outcome.reply());
    }
    Write write =
        Write.update(new FieldsBuilder().set(name, value).build()).ifVersion(record.getVersion());
    return records
        .write(call.caller(), record.getKey(), write, null)
        .thenApply(_ -> outcome.reply());
  }
}
