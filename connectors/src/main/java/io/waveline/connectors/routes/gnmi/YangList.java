package io.waveline.connectors.routes.gnmi;

import java.util.List;

/** Receives all changes of a switch's tree, and ignores the paths outside its own list. */
interface YangList {
  void putLeaf(List<String> path, String value);

  void deleteSubtree(List<String> path);
}
