package io.lineal.core.request;

import io.lineal.core.partition.ReplicaRuntime;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** One leader's shares of what its shard has for requests, however many partitions that runs. */
final class ShardCapacity {
  enum Resource {
    WRITE_CALL_BYTES,
    ANY_CALL_BYTES,
    MONOTONIC_CALL_BYTES,
    LATEST_CALL_BYTES,
    PARKED_READ_BYTES,
    ORDERED_BYTES,
    WRITE_WINDOW,
    LOAD_WINDOW,
    FORWARDED_READ_WINDOW,
    FORWARDED_WRITE_WINDOW,
    FORWARDED_MULTI_SITE_WINDOW
  }

  private static final class Pools {
    final Map<Resource, SharedPool> poolsByResource = new EnumMap<>(Resource.class);
  }

  private final Pools pools;
  private final List<SharedPool.Share> shares = new ArrayList<>();

  ShardCapacity(ReplicaRuntime runtime) {
    this.pools = runtime.scheduler().getShared(Pools.class, Pools::new);
  }

  SharedPool.Share openShare(Resource resource) {
    SharedPool pool = pools.poolsByResource.computeIfAbsent(resource, _ -> new SharedPool());
    SharedPool.Share share = pool.new Share();
    shares.add(share);
    return share;
  }

  void close() {
    shares.forEach(SharedPool.Share::close);
  }
}
