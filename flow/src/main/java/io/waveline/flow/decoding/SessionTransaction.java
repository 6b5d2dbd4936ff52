package io.waveline.flow.decoding;

import io.waveline.flow.decoding.Session.Replaced;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that apply to the message being decoded. Those that the message itself makes
 * reach the session only on {@link #commit}, so a malformed message affects no other.
 */
final class SessionTransaction {
  private final SessionTable sessions;
  private final Int2ObjectLinkedOpenHashMap<Template> stagedTemplates =
      new Int2ObjectLinkedOpenHashMap<>();
  private long sessionKey;
  private Session session = Session.EMPTY;
  private @Nullable ExporterOptions stagedOptions;
  private boolean hasTemplateSet;
  private long exportTimeMs;
  private int sequence;
  private long captureTimeUs;

  SessionTransaction(SessionTable sessions) {
    this.sessions = sessions;
  }

  /** {@code session} is the one under {@code sessionKey}, or one that it inherits. */
  void begin(
      long sessionKey, Session session, long exportTimeMs, int sequence, long captureTimeUs) {
    this.sessionKey = sessionKey;
    this.exportTimeMs = exportTimeMs;
    this.sequence = sequence;
    this.captureTimeUs = captureTimeUs;
    this.session = session;
    stagedTemplates.clear();
    stagedOptions = null;
    hasTemplateSet = false;
  }

  @Nullable Template findTemplate(int id) {
    Template template = stagedTemplates.isEmpty() ? null : stagedTemplates.get(id);
    if (template != null) {
      return template;
    }
    template = findReplacedTemplate(id);
    return template != null ? template : session.templates().find(id);
  }

  void stageTemplate(Template template) {
    hasTemplateSet = true;
    if (!template.equals(findTemplate(template.id))) {
      stagedTemplates.put(template.id, template);
    }
  }

  ExporterOptions getOptions() {
    ExporterOptions options =
        stagedOptions != null ? stagedOptions : findApplicable(session.replacedOptions());
    return options != null ? options : session.options();
  }

  void stageOptions(Long2LongOpenHashMap updates) {
    stagedOptions = getOptions().withUpdates(updates, captureTimeUs);
  }

  /** Returns true if the message has templates or options records, so that it needs a commit. */
  boolean hasDefinitions() {
    return hasTemplateSet || stagedOptions != null;
  }

  /** Applies the staged definitions that no later message has replaced; returns the templates. */
  List<Template> commit() {
    ExporterOptions options =
        findApplicable(session.replacedOptions()) == null ? getOptions() : session.options();
    if (stagedTemplates.isEmpty()
        && options.equals(session.options())
        && session.equals(sessions.get(sessionKey))) {
      sessions.markRefreshed(sessionKey);
      return List.of();
    }
    List<Template> additions = new ArrayList<>(stagedTemplates.values());
    additions.removeIf(template -> findReplacedTemplate(template.id) != null);
    Map<Integer, Replaced<Template>> replacedTemplates = new HashMap<>(session.replacedTemplates());
    replacedTemplates.values().removeIf(entry -> entry.isExpired(captureTimeUs));
    for (Template template : additions) {
      Template previous = session.templates().find(template.id);
      if (previous != null) {
        replacedTemplates.put(template.id, markReplaced(previous));
      }
    }
    sessions.put(
        sessionKey,
        new Session(
            sessions.internValue(session.templates().withTemplates(additions)),
            sessions.internValue(options),
            Map.copyOf(replacedTemplates),
            options.overrides(session.options())
                ? markReplaced(session.options())
                : session.replacedOptions()));
    return additions;
  }

  private @Nullable Template findReplacedTemplate(int id) {
    return session.replacedTemplates().isEmpty()
        ? null
        : findApplicable(session.replacedTemplates().get(id));
  }

  private <T> @Nullable T findApplicable(@Nullable Replaced<T> replaced) {
    return replaced != null && replaced.appliesTo(exportTimeMs, sequence, captureTimeUs)
        ? replaced.definition()
        : null;
  }

  private <T> Replaced<T> markReplaced(T definition) {
    return new Replaced<>(definition, exportTimeMs, sequence, captureTimeUs);
  }
}
