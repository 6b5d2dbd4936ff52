package io.waveline.storage.blob;

import io.waveline.consensus.ControlCluster;
import io.waveline.runtime.Environment;
import java.io.IOException;
import java.util.IdentityHashMap;

/** Simulated nodes that each run a blob store beside their control log. */
final class BlobCluster extends ControlCluster {
  private final IdentityHashMap<Node, BlobStore> stores = new IdentityHashMap<>();

  private BlobCluster(long seed, int founderCount) {
    super(seed, founderCount);
  }

  static BlobCluster startWithStores(long seed, int founderCount) {
    BlobCluster cluster = new BlobCluster(seed, founderCount);
    cluster.startFounders();
    return cluster;
  }

  BlobStore getBlobs(Node node) {
    return stores.get(node);
  }

  BlobStore getBlobs(int id) {
    return getBlobs(getNode(id));
  }

  @Override
  protected void onNodeStarted(Environment environment, Node node) throws IOException {
    stores.put(node, ReplicatedBlobStore.start(environment, node.messenger(), node.log()));
  }
}
