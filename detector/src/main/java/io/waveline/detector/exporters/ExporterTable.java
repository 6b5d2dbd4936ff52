package io.waveline.detector.exporters;

import io.waveline.detector.partition.IndexRange;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The models of a range of switches. Most switches have one, so they are kept in an array. */
final class ExporterTable {
  interface Visitor {
    void visitModel(int device, ExporterModel model);
  }

  private final int firstDevice;
  private final @Nullable ExporterModel[] models;

  ExporterTable(IndexRange switches) {
    firstDevice = switches.start();
    models = new ExporterModel[switches.size()];
  }

  @Nullable ExporterModel get(int device) {
    return models[device - firstDevice];
  }

  ExporterModel getOrCreate(int device) {
    ExporterModel model = get(device);
    if (model == null) {
      model = new ExporterModel();
      put(device, model);
    }
    return model;
  }

  /** A null {@code model} removes the entry, which a visitor may do. */
  void put(int device, @Nullable ExporterModel model) {
    models[device - firstDevice] = model;
  }

  long countModels() {
    return Arrays.stream(models).filter(Objects::nonNull).count();
  }

  /** Visits the models in ascending order of switch. */
  void forEach(Visitor visitor) {
    for (int index = 0; index < models.length; index++) {
      ExporterModel model = models[index];
      if (model != null) {
        visitor.visitModel(firstDevice + index, model);
      }
    }
  }
}
